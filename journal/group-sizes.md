# The size of the replica groups

**Decision: both groups stay at 8, without spare replicas.**

## Problem

A key has no save or no read if too many of its replicas fail together. While silent floodfills stayed listed, that lasted until the rotation. Three Sybils of one day's age
that say `BUSY` also make a service's publishes fail.

## What larger groups gain

The share of keys without a save; without a read, if each floodfill fails independently (calculated from `QuorumPolicy`'s weakest quorums, with a third of the closest in both groups):

| Closest; seniors | Replicas | 5% fail | 10% | 25% |
|---|---|---|---|---|
| 8; 8 | 13.3 | 4·10⁻⁵; 2·10⁻⁶ | 1·10⁻³; 1·10⁻⁴ | 6.6%; 1.6% |
| 8; 12 | 17.3 | 2·10⁻⁵; 1·10⁻⁷ | 5·10⁻⁴; 1·10⁻⁵ | 4.7%; 0.8% |
| 12; 12 | 20.0 | 1·10⁻⁶; 2·10⁻⁸ | 1·10⁻⁴; 5·10⁻⁶ | 3.2%; 0.6% |

More seniors help reads. They help saves little, because those still need half of the closest group.

## What they cost

12 seniors were tried on `604155f5`, by changing the size in `FloodfillTable`, `PositionIndex` and `ReplicaRange`. Each figure is one simulated run. The checker kept groups of 8, so its save quorums were not judged.

| | 8 seniors | 12 seniors |
|---|---|---|
| `publish-cost.toml`: store queries per publish | 13.7 | 17.8 |
| Datagrams per added publish | 120 | 149 |
| Busiest floodfill | 7.4 KB/s | 9.6 KB/s |
| Records per senior, against the mean floodfill's today (calculated) | 2.0 | 2.9 |
| A fifth of 1,000 floodfills drop requests for 110 s: failed lookups of 12,050 | 93 | 10 |
| Failed publishes; lapses | 260; 10 | 127; 20 |

Seniors are the first to fill, so 12 would lower the number of services that a network holds by almost a third. Groups of 12 and 12 were not built: they need 50% more stores, and
two more answers for each lookup, of which there are 160 per publish.

**Spare replicas** that are written only after a failure were rejected on paper. A read must meet every save, including one on the spares, so each lookup would ask as many replicas as with groups of 12.
They save stores only, and give a record no further copies before the failure.

## Why 8 stays

The gain is a factor of 2 to 10 at the failure rates that matter, for a cost on every publish. [Eviction](audits.md) and the repair of a key instead end the outage: with 5% silent floodfills in a placement that leaves keys without a read,
no service lapses and the last lookup fails at 350 s. Floodfills that pass the audits and drop other requests remain the case for 12 seniors.

## Three Sybils

A larger closest group only raises their number, and identities are free. The record is served throughout. The result is `BUSY` because honest replicas may be the busy ones: with 3 of them and 2 liars, a confirmed read could
miss the record, so `SAVED` would break promise 1. That rule stays.

Sybils that say `BUSY` to all requests are now evicted, and need a new probation. Among 48 floodfills, 3 were gone after 15 minutes; 53 publishes failed, the checker counted 2 lapses of saves, and none of 6,496 lookups failed (one run).
**Sybils that refuse only their target's stores still make its publishes fail.**
