# Batched attestation

All figures are from the simulator with stand-in cryptography, one seed and one run each. CPU cost and real sockets were
not measured.

## The problem

Before `fb037b5`, one 700-byte record on replicas with 128 KB/s (100 floodfills, 10 s a step):

| Offered per second | 501 | 597 | 635 | 698 | 748 | 801 |
|---|---|---|---|---|---|---|
| Failed per second | 0 | 0 | 0 | 346 | 529 | 277 |

`hot-key.toml` offers 2,000. A cache would break R10.

## Designs that were calculated, not built

| Option | Why not |
|---|---|
| Draw proxies from all floodfills | 2,000 lookups a second over 400 proxies is 5 each. An attestation takes 173 bytes, so 30% of a replica's uplink would need a window of 1.8 s. |
| Two levels of proxies | An inner answer is 900 bytes, and the outer level hardly batches at these rates. It adds a hop for little. |
| The replica names the proxy | It could tag or steer the client. |
| A referral instead of the answer | It saves 16 of 75 bytes, and makes a false referral cost an attempt. |

Chosen: a public ranking per key, of which clients use the first 64 and more only on `BUSY`; a referral as a flag on a
normal answer; and an interval that each replica states for itself. An identity stays with a proxy that answered, on the
same tunnel only, so a liar costs it one retry and not one per lookup. The price is that Sybils can grind the ranking.

## What failed

**1. Widening on every failure (`fb037b5`).** The steady state was fine, but the first 14 s were not: 4,788 of 120,748
target lookups failed, and other keys on the replicas went from p99 791 to 3,854 ms. Clients spread over all proxies,
batches shrank, and the replicas were swamped by `ATTEST`.

**2. Widening only on `BUSY` (`6e319d3`).** The same commit asks 2 proxies instead of 3, backs off from failed replicas,
and lets a last relay respond early under overload; these were not measured separately. On a 15 s crowd nothing failed,
with p99 2,185 ms and 1,747 ms for other keys. But with all floodfills at 128 KB/s, lookups failed from 1,000 a second. A
trace of a replica's uplink showed a queue of 200 to 500 ms, with record transfers to direct clients as its largest part
and attestations at times near zero. The guess that fair admission alone would protect the attestations was wrong.

**3. Shedding the key once the uplink queues 50 ms (`f00d021`)**, and keeping it hot after a failed lookup:

| | Before | After |
|---|---|---|
| 15 s crowd, target p99 | 2,185 ms | 1,861 ms |
| 15 s crowd, other keys' p99 | 1,747 ms | 1,066 ms |
| 1,000 a second at 128 KB/s for 6 s, p99 | 5,136 ms | 1,814 ms |

**4. Collapse at 7,000 a second.** `ff0ae7b` caps the proxies at 448, admits 60% instead of 50%, hedges later, and keeps a
proxied key sheddable. That did not cure it, and its gain by itself is unmeasured. A trace showed 40% of the floodfills'
uplinks going to other traffic, in proportion to the load. Tunnels built before any relay is known go through floodfills
and live for up to 12 minutes. After a setup of 300 s, 11% of 7,000 and 71% of 13,000 a second still failed. After a warmup
of 780 s none did. The collapse of proxies that have no spare bandwidth remains.

## Results

The crowd is 2,000 lookups a second. No run had a violation, a failed lookup or a stale one. The variants have 4,000
services that republish every 20 s, so a live target is republished during each crowd. The 5% of floodfills that drop or
stall are in all of them; "a fifth" adds 15% to these. Short crowds give their start 3 to 4 times its weight.

| Run | Code | Crowd | Target lookups | Target p99, ms | Other keys' p99 before, during |
|---|---|---|---|---|---|
| `hot-key.toml` to 80 s, warmup 5 s | `ff0ae7b` | 60 s | 120,125 | 1,547 | 829, 849 |
| A fifth hostile, most lying | `ff0ae7b` | 60 s | 120,382 | 1,921 | 815, 882 |
| A fifth hostile, most stalling | `ff0ae7b` | 60 s | 120,382 | 1,735 | 1,022, 1,001 |
| A fifth hostile, most lying | `f00d021` | 20 s | 40,238 | **2,540** | 840, 980 |
| A fifth hostile, most stalling | `f00d021` | 20 s | 40,238 | **2,275** | 946, 1,282 |
| 2 closest replicas crash | `f00d021` | 20 s | 40,250 | 1,801 | 827, 1,077 |
| Rotation | `f00d021` | 20 s | 40,241 | 1,840 | 879, 1,127 |
| The record has expired | `f00d021` | 15 s | 30,198 | 1,849 | 870, 871 |

The bold figures miss the target of 2 s. The one run of the whole `hot-key.toml` was stopped by a time limit during the
surge, with 917 failed lookups by then, so the surge is not evaluated here.

`hot-key-capacity.toml` at `2306a4e`: 561,474 lookups, none failed, 9,852 bytes each. Latencies are those of the worst
second at the end of each step.

| Lookups a second | 2,979 | 5,056 | 7,013 | 9,020 | 11,043 | 12,976 |
|---|---|---|---|---|---|---|
| p50, ms | 893 | 1,319 | 1,556 | 1,647 | 1,810 | 1,688 |
| p99, ms | 1,475 | 2,245 | 2,621 | 2,851 | 3,506 | 2,982 |

The last step lasts 20 s, with a p99 of 4.4 s at its start. It is 20.4 times the 635 a second that were answered directly,
and 18.6 times the 698 at which direct lookups failed. Its 3,000 clients each ask repeatedly; a crowd of that rate made of
new clients only, or arriving in one step, was not measured.

## A fragile test

`LookupOverloadTest` at 10 times the capacity fell to 82% of the peak throughput with `f00d021`, where it requires 90%. Its
8 floodfills have no proxies and shed nothing, so the only difference that we found is the number of random values drawn.
It passes since `ff0ae7b`, which remembers no hot keys in such a network, but its margin probably depends on the seed.
[The cause](overload-admission.md#retries-fetched-records-for-nothing) was found later.
