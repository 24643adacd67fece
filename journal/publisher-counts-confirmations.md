# The publisher counts confirmations itself

## Problem

A saved record must be on 6 of the 8 closest floodfills, so that a read of 5 meets an honest holder. An exhaustive search of
a small model (one key, closest group only, 2 moving faults, no clocks), made before any code was written, gave:

| Variant | Result |
|---|---|
| Write 6, read 5, R7; with R8 when views differ by 1 or 2 members | safe |
| Write 5, or read 4, or no wait after a start, or reconciling with whoever is reachable | stale reads |
| Write 6, read 5, without R8, views differ by one member | stale reads |
| Read 3 under quorum leases, acking once the lease holders confirm | stale after loss alone or one restart |
| Leases with 6 confirmations and a wait of one lease term per store | safe; 5 queries instead of 7, but slow stores, heartbeats and clock assumptions |

The starting design reached "write 6" indirectly: 3 or 4 floodfills each flood the record, each collect 6 + 6 + 3
confirmations, and each ack; the publisher believes 3 acks because one of them is honest.

## Options

Counts are calculated for 13.3 replicas.

| | 4 coordinators | Publisher sends the body to all | Publisher asks all, one replica floods |
|---|---|---|---|
| Authenticated queries per store | 4 + 4 x 12.3 = 53 | 13.3 | 13.3 + 12.3 = 26 |
| Bodies sent by the last relay, whose uplink may be 32 KB/s | 1 to 4 | 13.3 | 1 |
| The publisher trusts | one of 3 acks | no one | no one |
| Quorum logic exists in | floodfill and client | client | client |
| A closest group of Sybils | needs a witness as coordinator | harmless | harmless |

We chose the third. It is as strong as the original R4: the same fsyncs of the same floodfills within one attempt, but
each is reported first-hand under the floodfill's own key. It also satisfies "at least 3 acknowledge", since no result
rests on fewer than 3.

## Costs

- An attempt now includes the tunnel. With 400 ms links it takes 1.6 s plus the flood, so the attempt grew from 2 s to 3 s,
  and with it the wait after a restart.
- R8 is now evaluated on the publisher's table, which lags more than a floodfill's. So additions are scheduled and known in
  advance. A removal needs no notice: the removed floodfill is silent, so a write quorum of the old group consists of
  members of the new one.

## Smaller departures from the starting design

- **Expired records are kept whole**, not as headers. Publishers always use the full lifetime, so the header-only phase
  would last 2 of 13 minutes, for services that stopped, and would need a second code path everywhere.
- **No read repair by clients.** It would add store traffic that depends on what a lookup learned. Flood retries and
  reconciliation every 40 s repair a stale replica within the 60 s of promise 3.
- **Queries carry 128 bits of the routing key, not the key.** That saves 16 bytes in each of about 10 queries per cell, and
  a floodfill learns nothing that outlasts the epoch about keys that it does not hold.
- **Deletion uses the monotonic clock.** With the wall clock, one forward step would delete confirmed records (R9).

## Rules of a store

If a last relay sends the record to every replica [itself](../docs/protocol/exchange.md#the-fan-out), it flags its queries, which then count as delivery 2. A flood is a single fan-out, and
[reconciliation](../docs/protocol/directory.md#reconciliation) repairs what it misses. A `FLOOD` whose [sender](../docs/protocol/exchange.md#senders) is no floodfill gets `NOT_READY`.

A publish needs its [quorum](../docs/protocol/directory.md#quorums) in each of those tables. A confirmation counts for 3 s from the start of its attempt, or for
10 s in a quorum in which none says *after catch-up*. A replica
refuses `STORE` with `NOT_READY` whenever readers may stop asking it before publishers do:

| The replica | Refuses until |
|---|---|
| Has a table older than 30 s | Its next poll |
| Has restarted, or had neither a successful poll nor 6 answered heartbeats in a row for 50 s | A wide poll and a [count](../docs/protocol/membership.md#agreement) 4.5 s after the first poll, when any removal for that silence is prepared |
| Finds its entry missing from a fifth of the votes in those polls | 75 s later, when the floodfills agree again |
| Has opted out or been removed | It is listed again, and 30 s after it learned of the removal; 75 s if its first poll after the silence still listed it |

A listed floodfill that has not opted out is unhealthy while it refuses for these reasons.

Only `STORED` counts as a confirmation. A publisher that is shown a newer record or claim of its own key signs its body again above that
version, unless a later call has signed. The save of a later version of the same signing key ends that router's earlier calls, with
the later record as their result.
