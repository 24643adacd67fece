# Which hedges are worth their load

## Problem

A hedge shortens the tail when a relay loses an attempt, and doubles the load when a queue only delays it. The origin cannot tell the two
apart. A token bucket bounds the ratio in the long run, but its burst is per identity: 2 hedges of 60,000 identities are 3 s of the whole
network's lookups. Figures are from the simulator, one run each.

## Both ways

`unreliable-relays.toml`, with a burst of 2 and 5% of the operations. The p99 with the former unlimited hedges was 1,176 ms.

| Hedges | Sent | Answered first | p99 | p99 of the worst 10 s | Datagrams per success |
|---|---|---|---|---|---|
| None | 0 | | 1,631 ms | 1,892 ms | 35.9 |
| When the pool withdraws the tunnel | 788 | 541 | 1,490 ms | 1,835 ms | 36.3 |
| Also 350 ms after the tunnel's round trip | 2,041 | 624 | 1,323 ms | 1,663 ms | 37.7 |

On `thousand-hosts.toml` 1.1% of the lookups were hedged while it was idle, and 3 to 7% of those hedges were answered first. A last relay without
an address token needs a query and a pull, which take up to 400 ms. Under load the late ones are late at the replicas, which a hedge asks again.

| `thousand-hosts.toml` with 60,000 routers | Hedges in the worst 5 s | Saturated hosts | Failed lookups |
|---|---|---|---|
| A hedge 400 ms after the round trip, 3% | 56,586 | 414 | 10,663 in the first 10 s; stopped there |
| **None for a late direct lookup**, and [hot keys in answers](hot-key-list.md) | 4,393 | 7 | 0 |

We did not run the two changes of the last row apart. The late hedge is in the commit "Proxy fewer keys, hedge later, and fetch one copy in a
first retry". It gains 170 ms of p99 where relays discard cells, and stability comes first. Stores and requests to proxies keep it: they are few,
their timeouts are 2 to 3 s, and a second proxy adds no load to the replicas.

## After a loss

With a burst of 2 and nothing else, `FastHedgingTest` failed: on 400 ms links only 3 sequential attempts fit into the deadline, and
[fast hedging](fast-hedging.md) had taken the failing runs with two hostile first hops from 21% to 0.5%. So an operation that has an overdue
attempt may spend the budget down to 16, and to 20 on tunnels that it has not used. In the ramp at 290 µs a datagram those hedges peaked at 1.5% of the lookups.

A hedge that is answered before its predecessor gets its token back, since a retry would have followed anyway. On 250 hosts at 290 µs, 2% without
that refund and 5% with it gave the same p99 (1,525 and 1,528 ms) and no failure. The ratio is 3%.

## Each trigger removed by itself

60 routers on links of 40 to 400 ms with 2% loss. 15% of the relays are `mixed`, and then a fifth crash. 16 seeds, about 15,750 lookups.

| Removed | Failed lookups | Mean p99 | Datagrams per lookup |
|---|---|---|---|
| Nothing | 0 | 3,911 ms | 54.6 |
| Hedges after a loss | 6 | 4,970 ms | 48.7 |
| Their larger budget and earlier time on unused tunnels | 2 | 4,193 ms | 53.1 |
| The hedge when the pool withdraws a tunnel | 2 | 4,016 ms | 54.9 |
| The retry when the pool replaces a tunnel | 2 | 4,004 ms | 54.3 |

None of them can go for free, although counts of 2 are weak evidence. Without the hedge when time runs out, the scenario of bug 1146 failed 235 instead of 277 lookups after its surge in 12 seeds, and at
3 times the load 1,073 instead of 1,160 in 60. So it costs where every run fails. It stays, because it [halved](calls-after-a-surge.md) the rare failures of milder surges, which we did not rerun.

## A host's lookup

Exploration seed 566 failed a private publish in a surge. Its lookup's first attempt was lost. The pool had built a second tunnel after 2.8 s, but late direct lookups were not hedged, so the lookup waited another 0.8 s
until it was overdue, and the store had 2.9 s left. A host's lookup now hedges its first attempt through an unused tunnel, once its last relay's shortest timeout has passed. The first form hedged after 600 ms, also through the same tunnel: with two silent replicas
it repeated nearly every lookup, and seed 1338 failed two publishes. Letting the store take the tunnel that had served the lookup did not save that publish, and was dropped.
The gain is shown on that seed only.

## Rules of attempts

An operation sends each attempt with a [permit](../docs/protocol/overload.md#origins), through the tunnel that has the fewest relays in common with its earlier ones. The next attempt
follows only when the latest has been answered, refused or is overdue (O1). `AttemptScheduler` has the timing, and makes two exceptions, which `HedgeBudget` limits:

- A **hedge** is sent while the latest attempt is in flight, if that is probably lost.
- A lookup that needs a response through every tunnel **pipelines** its attempts. Their responses count in the order of sending, so no last relay gains from being fast.

## Nine further removals

Each rule was switched off by itself in a build of `5ce5325f`. *Hostile* has 60 routers, 12 of them floodfills, on links of 40 to 400 ms with 2% loss; 15% of the relays are `mixed`, and then a fifth crash. It ran with seeds 1 to 24, about 24,000
lookups, and its mean p99 has a standard error of about 55 ms. `crash.toml` ran with seeds 21 to 23, and `unreliable-relays.toml` with 31 and 32; no call failed in those. The figures are mean p99s in ms.

| Removed | *Hostile*: failed; p99 | `crash.toml`: p99; its worst 10 s | `unreliable-relays.toml` | Verdict |
|---|---|---|---|---|
| Nothing | 0; 3,657 | 1,458; 1,666 | 1,339 | |
| The retry when the pool replaces a tunnel | **3**; 3,659 | | | Needed, as before |
| The hedge when the pool withdraws a tunnel | 0; 3,633 | **1,529; 1,810** | | Needed: worse on all 3 seeds |
| The early retry of a withdrawn first attempt | 0; 3,743 | **1,496; 1,715** | | Needed: worse on all 3 seeds |
| A late first response starts the next request | 0; 3,660 | 1,472; 1,704 | | Within the noise here; it gained 100 ms [among dead witnesses](pipelined-attempts.md#each-change) |
| The hedge when time runs out | Never triggered | | | Only surges test it, see above |
| The bound on a stalled tunnel's round trip | 0; 3,680 | | | No gain shown |
| The health state `UNRELIABLE` | 0; 3,600 | | 1,356 | No gain shown |
| A request's timeout outlasts an earlier one's answer | 0; 3,604 | 1,469; 1,660 | 1,348 | No gain shown |
| The probe for a response's missing last fragment | 0; 3,603 | | 1,343 | No gain shown |

**None was removed.** The last three were added for a relay that discards cells selectively, a tunnel that breaks between two requests, and a router without slack. A failure rate of 0 in 24,000 cannot show that those rare cases do not matter, and
`UNRELIABLE` had [reduced failing runs](tunnel-failover.md). They are the first candidates for a comparison with hundreds of seeds.

**Removals do not reach the targets of the peak.** `peak.toml` with seed 402 has a p99 of 685 ms, 26.6 datagrams and 7,332 bytes. Without those three and the rule for a late first response together, it has 688 ms, 26.5 and 7,286, one run each.
Such rules act after a fault, and cost nearly nothing without one. Of the slowest 1%, 445 ms are links, 123 the quorum and 114 repaired cells; all further attempts are 39.
