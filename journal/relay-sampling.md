# Spreading tunnels over all relays from the first second

## Problem

Relays are sampled from the router records that floodfills store, and first hops are sticky. When a network starts, the
first few records would be in every first sample, and those routers would stay everyone's first hops.

## Measured

600 complete routers in virtual time, 100 of them floodfills, round trips of 20 to 200 ms, one seed. The other 500 start
at once, or evenly over 3 s. We count in how many first samples each relay occurs; the mean is 31 to 35.

| Variant | Start | Relays in some sample | Highest count | Median time to the first sample |
|---|---|---|---|---|
| Serve as soon as a record exists | at once | 600 | 110 | 2.2 s |
| | over 3 s | 385 | 228 | 2.3 s |
| Refuse while the record count grows | at once | 600 | 107 | 3.4 s |
| | over 3 s | 600 | 100 | 6.1 s |
| Also ask a random replica of a random key (chosen) | at once | 600 | 83 | 3.4 s |
| | over 3 s | 600 | 88 | 6.1 s |

The floodfill decides when its pool is ready, not the router: a router cannot tell a new network from a small one
without waiting, and that wait would delay every router that joins an established network.

## Wrong guesses

- Uniformly random floodfills do not give uniformly random relays. Key ranges differ in size, seniors hold more, and 3
  records from a small pool weigh more than 3 from a large one. Weighting the sources removed only part of the excess:
  the busiest relay is still at 2.4 to 2.8 times the mean, where independent uniform draws would give about 1.6. The
  cause of the rest is not known.
- Rebuilding the pool only when it is read saves a timer per floodfill, but a rarely asked floodfill served a pool as old
  as its previous request. A test with relays that quit found it. An overdue pool is now refused while it is rebuilt.

## Why floodfills ping

A router record costs one signature, and can claim any endpoint. Without a ping, records that never answer could fill
every sample, and a limit per address prefix would let them displace honest relays by a mere claim (R14). Pinging at
every rebuild would turn one store into an hour of traffic to a third party, so an endpoint that has never answered is
pinged once per version.

## Sizes and schedule of pools and samples

A relay is a router whose record has an endpoint. Each floodfill keeps a **pool** of up to 256 stored relay records of at most 1,088
bytes, one per address prefix. A record enters only if its contact answers a ping with the record's router key. BUSY is not authenticated, so it only
keeps a relay that is in the pool. A rebuild pings the pooled relays and up to 256 other records. A floodfill refuses samples while the pool is stale or was built from less than
half of its records, so that the first routers of a network do not become everyone's first hops.

About every 10 minutes a router asks 12 floodfills for 3 records each. Each source is a random replica of a random key. The router
verifies every record, takes no more than it asked for, and needs half of the sources within 2 s, or 1 s at a floodfill's first attempt. It completes a small sample with floodfills,
and refreshes it early. A member of a table below 8 may have no tunnel without a sample, so for 30 s after its start it asks without a backoff.

For 60 s after a restart with an empty record store, a floodfill's votes say *records lost*. A router publishes its own record again
when all votes of a poll say so, which restores the pools within 25 s.

A pooled relay's newer record replaces its older one without a ping, if the contact is the same.

An [application's sample](../docs/overlay.md#router-samples) uses the same query through tunnels of its own. It draws 16 sources once,
asks 4 per request for 8 records each, and ends when three quarters have served, or at its timeout with more than half.

## Rules of relay samples

A relay is a router whose record has an endpoint. Each floodfill serves samples from a **pool** of stored relay records of at most 1,088 bytes, one per address prefix (`RelayPool`).
Records cost nothing to create, so one enters only if its contact answers a ping with the record's router key. A floodfill refuses samples while its pool is stale or was built from less than
half of its records, so that the first routers of a network do not become everyone's first hops.

A router takes a few records from each of many random floodfills, so that no one source chooses its relays (`RelaySampler`). It verifies every record, takes no more than it asked for,
and needs half of the sources. An [application's sample](../docs/overlay.md#router-samples) uses the same query through tunnels of its own.

For 60 s after a restart with an empty record store, a floodfill's votes say *records lost*. A router publishes its own record again when all votes of a poll say so, which restores the pools.
