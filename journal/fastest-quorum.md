# The last relay asks the fastest quorum

## Problem

A lookup sent 8 queries and a pull, and the fan-out had nine mechanisms that retried or inferred overload. Most of them existed
to keep an omitted refusal from looking like silence, which the new R6 no longer asks. The targets for `peak.toml` were 24
datagrams, 6,300 bytes and a p99 of 1.05 times the floor, with p99 first.

## Method

The simulator, on `peak.toml` at a quarter of its size for 40 s: 1,000 routers, 100 floodfills, 1,600 lookups a second. Costs
include all upkeep. No run had a failed lookup or a violation. `-Dnetdb.variant.NAME=VALUE` selects a variant in the commit
"Send a large upload right after its query". The tunnels changed between the tables, so compare only within one.

## Each change alone

Seed 1. Each row switches one change off.

| Variant | Switch | p50, ms | p99 over floor | Datagrams | Bytes |
|---|---|---|---|---|---|
| **All on** | | 471 | 1.084 | 26.35 | 6,516 |
| Targets not ranked by round trip | `rank=0` | 492 | 1.102 | 26.07 | 6,507 |
| Silence not remembered | `silence=0` | 476 | 1.178 | 26.48 | 6,569 |
| One timeout for all targets | `peerTimeout=0` | 470 | 1.104 | 26.42 | 6,537 |
| The record is pulled, without a token | `push=0` | 474 | 1.096 | 27.76 | 6,561 |

Before the tunnels' changes, the origin's old choice of 7 and 3 targets gave 1.076 and 30.5 datagrams, the relay's choice 1.053
and 29.4, and the old exchange 1.091 and 32.9.

## How many extra queries

Seeds 1 and 2.

| Beyond the minimal quorum | Switch | Queries | p99 over floor | Datagrams | Bytes |
|---|---|---|---|---|---|
| None | `extra=0` | 5.9 / 5.7 | 1.157 / 1.148 | 23.9 / 23.3 | 6,273 / 6,102 |
| One | `extra=4` | 6.8 / 6.6 | 1.096 / 1.074 | 25.5 / 24.9 | 6,418 / 6,233 |
| **One per rule** | | 7.2 / 7.1 | 1.076 / 1.068 | 26.3 / 25.9 | 6,502 / 6,353 |

The targets conflict. Without extras the datagram and byte targets are met, but 11 datagrams at 0.5% loss make 5% of lookups wait
for a timeout. We kept the best p99 that the budget sustains, and so **miss all three**. In an earlier run two extras per rule
gained only 0.016 for 2.5 datagrams: the rest of the tail is lost cells. A router without slack sends no extras.

Tried without gain: repeating a fast target beside the spare (`fastRepeat=1`: 1.055 against 1.053, and 1.146 against 1.158 without
extras), and preferring a slower extra that serves both rules (`tolerance=60`: 0.3 datagrams fewer, p99 0.008 higher). Not built:
extras only for slow tunnels, which decide the p99. The origin would have to tell the last relay its round trip.

## Faults and overload

| Case | Before | Now |
|---|---|---|
| 10% of all routers crash: p99 of the worst 10 s, seed 1 | 2,343 ms (`endEarly=0`) | 1,376 ms; seed 2: 1,139 |
| 2% loss, records of 1.5 to 4 KB: p99 over floor; datagrams | 1.33; 43.9 | 1.33; 39.8. Without tokens 1.36; 40.7 |
| `surge.toml` past the peak: datagrams per success | 25 to 28 | 19 to 21 |
| `surge.toml`: peak goodput | 951/s | 2,038/s |

The `surge.toml` rows differ in the exchange alone, cached secrets included. After a crash, 3% of the keys have no confirmed
quorum. Their first two requests each waited for the fan-out's timeout, so a relayed read now ends once the targets that it
lacks are late after a repetition, or were silent before. When the tunnels later stopped acknowledging backward cells, the
loss row became 1.45 and 36.6.

## Wrong guesses

- We expected the ranking to matter most. It gains 21 ms at the median but little in the tail; remembering silence gains five times as much there.
- Repeating a query only once did not lengthen the tail under loss, because spares replace lost queries sooner than repetitions do.
- The package did not shrink. The state machine lost its special cases, but sessions, tokens, the replay guard and the table of
  peers took it from 2,500 to 3,550 lines.

## When an operation ends

The weaker quorums wait so that no single last relay chooses the replies. A lookup with provisional answers from f + 1 of a group also waits for the missing replicas
through every tunnel, as far as its time allows (`MissingReplicaSearch`). Without a quorum, the result is `BUSY` if a replica or a relay was, `REJECTED` if 3 seniors gave
the same reason, and else `UNAVAILABLE`. The timeout is at most 9.3 s from the call.
