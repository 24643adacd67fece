# The first complete run on 1,000 one-core machines

`redwater.toml` had [collapsed twice](real-machines.md#1000-one-core-machines) on these machines. With the congestion window and the list of hot
keys it carried 40,000 lookups a second to the end, and gave no wrong answer. **It still missed three of its four targets.**

| Target | Result | |
|---|---|---|
| 40,000 lookups/s throughout | 40,008; from 39,813 to 40,223 in every 5 s | Met |
| No violation | 18, all of availability: 14 of promise 1, 3 for missing keys, 1 for a publish | **Missed** |
| No failed lookup of a saved record | 24, and 3 for missing keys, of 28,805,628 | **Missed** |
| p99 within 1.4 times the floor of 677 ms, or 948 ms | 1,569 ms, 2.32 times | **Missed** |

## Method

One run of commit 2590ffc, [on several hosts](../docs/multi-host.md), with the unchanged scenario and the launcher's and the router's defaults.
The setup was 120 s instead of 90 s; all services were saved by 95 s. The report lists the scenario driver's usual four non-default
settings. Times below count from the end of the warmup.

The machines were virtual, with one core, 4 GiB and an MTU of 1,500. Their speeds vary by up to a factor of 2, and their network is tunnelled
on the same core. All 1,000 stayed up, and all their histories were checked. At 60 s, 11 lacked links to some peers; hosts 20, 22 and 57 still did at the end.
We copied the logs of all hosts between 60 and 140 s. That probably explains the median machine's 67% and the p99 of 1,630 ms around 85 s.
The machines were held for 593 core-hours, of which the scenario took 253.

The checker found nothing against promises 2 to 4, anonymity or confirmed reads, in 21 million records and 338 million checks of acknowledgements.
It excused 166 failed calls, 10 lookups and 156 publishes, and none of them by overload. Another 1,353 lookups were pending on routers that churn stopped.

## Figures

| Phase | Seconds | p50, ms | p99, ms | Times the floor | Failed lookups |
|---|---|---|---|---|---|
| Silent floodfills and churn | 0 to 120 | 549 | 1,458 | 2.15 | 0 |
| Fresh Sybils | 120 to 360 | 537 | 1,343 | 1.98 | 2 |
| Rotation | 360 to 400 | 537 | 1,671 | 2.47 | 2 |
| Aged Sybils | 400 to 720 | 532 | 1,655 | 2.44 | 23, of which 19 began by 411 s |

The worst 10 s began at 400 s, with a p99 of 2,605 ms and 17 failures. No lookup failed in the warmup.

| Target's rank | Sybils | Lookups | Failed | Stale | p99, ms |
|---|---|---|---|---|---|
| 1 | Fresh | 1,153,218 | 4 | 0 | 1,800 |
| 30 | Fresh | 38,476 | 0 | 0 | 933 |
| 1,000 | Fresh | 1,072 | 0 | 0 | 797 |
| 2 | Aged | 306,471 | 9 | 0 | 3,285 |
| 40 | Aged | 15,322 | 0 | 0 | 2,345 |
| 2,000 | Aged | 308 | 0 | 0 | 2,230 |

| Cost | |
|---|---|
| CPU of a machine, tunnelled network included | Median 61%, 95th percentile 84%, busiest 94% |
| CPU of a host's JVM | Median 22%, busiest 30% |
| Per lookup | 27.2 datagrams, 7,354 bytes, 12.6 key agreements, 5.6 ms of CPU |
| Datagrams sent per machine and second | Median about 1,060; the busiest about 2,000 |
| Busiest floodfill | 269 KB/s, under the default limit of 2,048 but above the 128 of the design |
| Publishes | 270,192 with a p99 of 3,764 ms; 157 failed, and 1 service lapsed |

## Why the p99 missed

2.78% of the lookups took over 950 ms, where 1% may. These figures come from histograms of the hosts' histories, with buckets of 50 ms, or 500 ms above 2 s.

| Keys | Share of lookups | Share of those over 950 ms | p99, ms | Over 950 ms: 0 to 120 s | To 360 s | To 400 s | To 440 s | To 720 s |
|---|---|---|---|---|---|---|---|---|
| Ranks 1 and 2 | 7% | 36% | 2,339 | 8.7% | 6.2% | 23.8% | 40.4% | 18.1% |
| Ranks 3 to 32 | 12% | 19% | 1,688 | 5.7% | 5.2% | 4.0% | 7.0% | 2.6% |
| All others | 81% | 45% | 1,077 | 1.6% | 1.3% | 1.5% | 3.2% | 1.5% |

- **Hot keys make most of the miss, before any Sybil.** Their p99 was 1,765 ms in the first phase, against 1,045 ms for the others. Their slow share is
  near the 5% of floodfills that are silent. We suspect attempts that draw a silent or slow proxy and are repeated late, since hedges are limited to 3% of an
  identity's operations. The histories do not record attempts, so this is not traced.
- **Rotation and aged Sybils triple the slow share of the top keys for good.** 92% of the lookups of rank 2 were then unconfirmed. Ranks 40 and 2,000 had a median of
  1,241 and 1,338 ms, so a captured key costs more than twice the usual latency in every lookup. The step at the rotation, from 6% to 24%, is not traced.
- **The other keys alone would miss too,** at 1.59 times the floor. By origin their p99 was 995 ms at the 10th percentile of hosts, 1,051 ms at the median and
  1,934 ms at the worst, which was also among the three with the latest timers. In a typical 20 s, one host in twenty had a timer 150 to 250 ms late, and a lookup
  crosses about 10 hosts. The hosts with the latest timers lost up to 15% of their time to the hypervisor. This run cannot separate that from the scenario's loss and silent floodfills.

## Why lookups failed

Every failure was a timeout after 9.3 to 9.6 s: 16 `BUSY` and 11 `UNAVAILABLE`. They were on 16 hosts, none of which lacked links.

| Count | Violations | Start, s | What failed |
|---|---|---|---|
| 11 | 11 | 405 to 410 | Lookups of unrelated keys from one router, all `BUSY` |
| 10 | 0 | 8 at 396 to 410, then 441 and 522 | Rank 2, whose 8 closest were aged Sybils |
| 6 | 6 | 181, 328, 379, 401, 474, 565 | Ranks 1 and 2, inside promise 1's precondition |

**One floodfill failed its own lookups.** Router 1304 is a senior of rank 2,000, next to 20 of the aged Sybils. When they arrived, its host went from 0 to about 200 proxy
queries a second, from 9 to 170 stored records and from 76 to 377 verifications. It refused 280 to 355 queries a second for 20 s, and its timers were up to 735 ms late.
No other router of that host failed a lookup. So we think that this router's own admission control held back its lookups, for 9 s, while it caught up and served as a proxy.
Only the counters of the whole host were recorded. The next thing to try is a minimum rate for a router's own first attempts under its own pressure.

**Rank 2 under aged Sybils** is outside promise 1's precondition, but inside this run's target. For 10 s the replicas sent 1,379 `NOT_READY` a second instead of 18, and proxies
refused 96 queries a second instead of none. The host with the most `NOT_READY` had a floodfill that was new among that key's seniors.

**Six lookups of the two hottest keys failed although enough replicas were working.** That is 3 per million, and no lookup of another key failed that way. Five ended with "no tunnel delivered a response"
and one with "too few replicas answered". We suspect the proxy path again: with one attempt in flight, a few silent proxies in a row use up the deadline. At 3 per million it
needs millions of lookups of hot keys to reproduce, or more silent floodfills.

## Why publishes failed

We listed, for each failed publish, the faulty members of both groups in every epoch that it had to reach.

| Count | Seconds | Cause |
|---|---|---|
| 106 | 356 to 429 | One group with 2 hostile and up to 3 crashed members; 37 services |
| 17 | 496 to 628 | Another with 2 hostile and up to 2 crashed |
| 25 | 640 to 719 | Another with 3 hostile and 1 crashed. One service lapsed at 704 s, after 5 failed publishes. |
| 8 | 403 to 663 | Groups with aged Sybils |
| 1 | 186 | The violation: one stalling replica, "too few replicas answered". Not traced. |

With 5% hostile floodfills and churn, 2,500 floodfills have a few groups with 4 faulty members of 8, which 250 floodfills seldom show. Such a group refuses saves until a crashed
member is removed, or longer: publishes to the last group failed for 80 s. At least 29 of the 106 had enough working replicas in the new epoch, and lacked them
only in the former one, up to 46 s after the rotation.

The checker does not count publishes of router records. 144 of those failed, all from 10 routers on the three hosts that lacked links throughout. No publish of a service failed on those hosts.

## Wrong guesses

- We expected the aged Sybils to decide the p99, as they did on 100 machines. It was already 2 times the floor without them.
- We expected the machines that lack links to fail lookups. They failed none.
