# Lookups on hosts that stall

## Problem

On [real machines](where-the-time-goes.md), further attempts were a quarter to a third of the slowest 1% of the lookups, and queues on stalling hosts another third.

Figures are simulated. *Third* is `virtual-machines.toml` with 52 hosts and floodfills, 1,248 routers, 1,000 services, 833 lookups a second and a warmup of 20 s.
One seed's p99 varies by about 50 ms with any change of timing. `stalling-hosts.toml` varies by about 20 ms, and is fitted to a run on 32 machines:

| Commit `957d2c6a`, ms | p50; p99 | Slowest 1%: timers, queues and transit | Further attempts: after silence; after a response | Repaired cells |
|---|---|---|---|---|
| Real, with 44% of one host stolen | 522; 995 | 180 | 186; 224 | 143 |
| `stalling-hosts.toml`, mean of seeds 3 to 6 | 553; 1,140 | about 250 | 231; 256 | 134 |

Every variant below is a patch on that commit, so no other change affects it.

## Stalls ended the slack

A mean timer lag above 2 ms ended a router's slack. The median real host had 1.6 to 2.2 ms, with 29% of its time idle. Without slack a link neither
requests acknowledgments nor reports an overdue response, and a last relay sends no surplus query. So a lost datagram cost a further attempt, which is about 25 datagrams.

| The slack ends | *Third*, seeds 1, 3, 4 and 5: p99, ms | Further attempts in the slowest 1%, ms | `surge-small.toml`, seed 11: successes a second at 20 times the load |
|---|---|---|---|
| At a mean lag of 2 ms | 1,658; 1,382; 1,460; 1,534 | 730 | 4,373 |
| Never for the processor | 10,035 on seed 1: 4,414 lookups fail | | |
| At a mean lag of 7 ms | 1,648; 1,317; 1,357; 1,418 | 504 | |
| At a standing delay of 5 ms | 1,420; 1,304; 1,339; not run | | 4,220 |
| **That, and it returns only below a mean lag of 6 ms** | 1,638; 1,269; 1,323; 1,437 | 464 | 4,329 |

The queue first had to stand for 300 ms. In `ProcessorOverloadTest` at 3.5 times the load, a mean of 186 lookups then failed over 20 salts, with a deviation of about 80. With **200 ms** it is 159, and with 100 ms 130,
but then a long stall ends the slack. Ending it at a mean lag of 6 ms gained nothing. On half of `virtual-machines.toml`, 200 ms left the p99 at 1,696 ms against 1,693, in one run each.

## The slowest tunnel succeeded late ones

A pool avoided its slowest tunnel only while all 5 were responsive. But the first tunnel changes mostly when it is late, and is then withheld for 15 s. So its successor was the
slowest one in a quarter of the cases. The withheld tunnel now counts. A relay gains no new choice by that: with an empty response it could already demote a tunnel that stayed responsive.

It gains about 20 ms by itself, which is within the noise: on *third*, seeds 3 to 5 went from 1,269, 1,323 and 1,437 ms to 1,292, 1,380 and 1,313 with up to two tunnels withheld.

## Result of both changes

`stalling-hosts.toml` with seeds 21 to 24, which were not used for tuning. No call failed.

| Code | p50, ms | p99, ms | Further attempts in the slowest 1%, ms | Datagrams; bytes |
|---|---|---|---|---|
| Before | 552 | 1,109; 1,358; 1,175; 1,193 | 615 | 30.9; 7,599 |
| **After** | 545 | **1,010; 1,205; 1,029; 1,057** | 322 | 30.5; 7,489 |
| After, with a standing delay over 200 ms instead of 300 ms | 549 | 1,004; 1,296; 1,057; 1,063 | 344 | 30.7; 7,545 |
| After, with 5 tunnels and none avoided | 574 | 1,098; 1,252; 1,121; 1,137 | 395 | 30.5; 7,650 |

The target of 950 ms is **missed** here. `peak.toml` has no stalls, and still misses its targets: 690 ms, 26.6 datagrams and 7,120 bytes with seed 201.

Saturated hosts pay for the later end of the slack. At 3.5 times the load, six draws of `ProcessorOverloadTest` failed 131 of 11,200 lookups on average with the old rule, and 245 with
300 ms, above the test's limit of 224. The 200 ms give up about a fifth of the gain for that. The other scenarios ran once before and once after, with 300 ms:

| Scenario | Seed | Failed lookups | p99, ms | Datagrams |
|---|---|---|---|---|
| `virtual-machines.toml` | 1 | 0 | 1,765 → 1,546 | 32.2 → 32.1 |
| The same | 2 | 6,170 → **12,810** | 11,321 → 13,820 | 44.8 → 53.9 |
| `surge-small.toml` | 11 | 69,161 → **75,757** | | 10.9 |
| `thin-uplinks.toml` | 11 | 0 | 1,721 → 1,754 | 48.7 → 48.6 |
| `unreliable-relays.toml` | 11 | 0 | 1,332 → 1,354 | 42.6 → 42.5 |
| `thousand-hosts.toml` at an eighth, for 20 s | 11 | 0 | 700 → 702 | 26.3 → 26.4 |

The surge loses 3% of its successes in the two highest steps, because optional work now continues until a queue stands. Seed 2 collapses with both versions, to
a median of about 2 s, but began to do so 11 s earlier. Most of its listed failures share one witness with the most popular key. The cause is not traced further.

## What failed

Each row adds to the new slack, or to its variant without the mean lag (*). The figures are the mean p99 in ms. *Milder stalls* is `stalling-hosts.toml` with stalls of 20 ms,
13% at the 90th percentile, and 230 µs a datagram.

| Variant | Scenario and seeds | Without | With | Remark |
|---|---|---|---|---|
| Rank by the minimum plus twice the mean excess of the last 8 round trips, fixed while a tunnel is the first | `stalling-hosts.toml` after a warmup of 75 s, 3 to 6 | 994 | 996 | Both with the second change |
| The same, also evicting the tunnel in use | *Third*, 3 to 5 | 1,343 | 1,313 | Has no bound on the exposure, see below |
| Rank by an oracle that knows each host's stalls | *Third*, 3 to 5 | 1,343 | 1,302 | Bounds what relays' own reports could gain |
| The last relay waits 600 ms longer, with the next row * | *Third*, 3 | 1,304 | 1,367 | No further attempt after a response remains in the tail |
| A reply is late after half the timeout at most, and no end after 280 ms of silence | *Third*, 3 to 5 | 1,343 | 1,351 | |
| Backward cells are acknowledged * | *Third*, 3 | 1,304 | 1,361 | 3.5 more datagrams |
| No stall notices * | *Third*, 3 | 1,304 | 1,300 | 0.9 fewer datagrams, but [crashes](link-repair.md#stall-notices) need them |
| A response is overdue 25 ms after the third longest of the last 8, with the second change | Milder stalls, 3 to 6 | 877 | 876 | The median backward repair is 38 ms shorter |
| That, and a second surplus query among unmeasured targets | Milder stalls, 3 to 6 | 877 | 868 | 1.4 more datagrams |

**We expected most from ranking by recent round trips.** But timeouts and refusals already move clients off the worst hosts: relays that lose over 40% of their time carried 1.7% of
the first attempts, where random tunnels would give about 10%. The one tunnel that may be avoided is often spent on a worse one, and ranking by stalls puts long tunnels back into use.

Evicting the tunnel in use by a noisy estimate would also break the exposure's bound. Each honest tunnel becomes the slowest at some time, and a client would come to rest on one that never does.

**Waiting longer at the last relay only moves the time** from further attempts to queues. A last relay without a quorum is mostly the stalling host itself, and another tunnel is as fast as waiting for it.
For that reason a supplementary response was not built.

## What stands in the way

| *Third*, seeds 3 to 6 | p99, ms |
|---|---|
| Both changes, with up to two tunnels withheld | 1,312 |
| The new slack, and no datagram is lost | 1,261 |
| The new slack, and no tunnel uses a relay that loses over 18% of its time | 1,221 |

So neither perfect repair nor avoiding a tenth of all relays, which the design forbids, reaches 950 ms on those hosts. A lookup passes about nine queues, and the stalls of ordinary hosts add up.
With milder stalls, repairs are the largest part. One costs its link's round trip, about 140 ms, plus a median of 26 ms forward and 96 ms backward, so only duplicates can remove most of it.

## Exposure

The tunnel code alone, with 50 relays. The links of 10 hostile relays take 2 ms and never stall. The others take 20 to 200 ms, and delay the share of their datagrams that
`virtual-machines.toml` gives as stalls by 120 ms on average. Each of 8,000 pools sends 60 requests. The standard error of a factor is 0.02.

| Code | Requests that end at a hostile relay, over its share of the tunnels |
|---|---|
| Before | 1.26 |
| After | 1.25 |
| After, with no tunnel avoided | 1.04 |
| After, without stalls | 1.16 |
