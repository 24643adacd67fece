# The congestion window on real sockets

## Problem

The congestion window makes operations wait instead of failing. We compared it on real sockets with `153d6e8`, which refuses at once. Past the peak,
goodput should stay at 90% of the peak, the median success should take under 1.5 s, no service should lapse, and no lookup should fail from 10 s after
the overload. `hot-key.toml` should have no violation.

In most surges on a few cores the window answers more lookups, and fails almost no publish. **It is worse in `store-surge.toml`, and it does not recover from the surge of
`hot-key.toml`.** The commits are named with each figure; [later ones](#later-commits) and [the latest series](#shipped-settings-on-shared-hosts) are at the end.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores ran the two commits alternately, three times each. The surges ran side by side, each in its own network namespace
on 2 cores (`surge-skewed.toml` on 4), with 2 GiB of heap per core:

```sh
NETDB_JAVA_OPTS='-Xms4g -Xmx4g' taskset -c 0-1 unshare -rn sh -c 'ip link set lo up; ./netdb scenario run scenarios/surge.toml --out report'
```

- "Uniform keys" is `surge.toml` with `zipf_exponent = 0.0`.
- `surge-steal.toml` had a busy loop on both cores for 2 s of every 4.
- "Processes" is `surge.toml` with 16 routers, 10 floodfills of which one is silent, 100 services that republish every 120 s, and 200 lookups a second. It ran
  with `tools/run-processes SCENARIO 16 DIR --setup 25s` on 2 cores. "One step" has a single step to 1,800 lookups a second, from 30 to 130 s.
- `store-surge.toml` takes nearly twice as long, so its three runs of a commit were simultaneous, in that commit's first round.
- Goodput is by completion time. `153d6e8` does not report that, so for both commits it is the difference between the first and the last progress line within a step.
- In the first round of `153d6e8` the virtual cores waited 281 s for their host, against 1 to 9 s in the others. That round, which includes its `store-surge.toml`, understates it.

Violations are those of `promise_1`, `lookup_availability` and `publish_availability`; no other kind occurred. No service lapsed in any run, but only the runs that
republish every 120 s are long enough for a lapse.

## Surges

No lookup that started 10 s or more after the overload failed. "Lowest" is the lowest goodput as a share of the highest up to that step. The median is the worst from 6 times the load on.

| Scenario | Commit | Successes/s at 3, 4, 6, 10 and 20 times the load | Lowest | Median, s | Failed publishes | Datagrams per success at the top | Violations |
|---|---|---|---|---|---|---|---|
| `surge` | `153d6e8` | 914 / 1,176 / 1,696 / 1,474 / 1,736 | 87% | 1.0 | 1,243 | 24 | 0 |
| `surge` | `153d6e8` | 917 / 1,215 / 1,817 / 1,803 / 2,383 | 99% | 1.0 | 1,232 | 23 | 0 |
| `surge` | `153d6e8` | 916 / 1,195 / 768 / 2,007 / 2,518 | 64% | 0.9 | 1,462 | 23 | 0 |
| `surge` | `33516af` | 894 / 1,184 / 1,775 / 2,469 / 3,333 | 100% | 1.1 | 0 | 11 | 0 |
| `surge` | `33516af` | 906 / 1,198 / 1,746 / 2,576 / 3,469 | 100% | 1.3 | 0 | 11 | 0 |
| `surge` | `33516af` | 913 / 1,218 / 1,819 / 2,505 / 3,347 | 100% | 1.1 | 0 | 11 | 0 |
| Uniform keys | `153d6e8` | 893 / 970 / 1,438 / 1,560 / 1,590 | 100% | 1.0 | 1,525 | 25 | 0 |
| Uniform keys | `153d6e8` | 911 / 1,184 / 1,791 / 2,149 / 2,187 | 100% | 1.0 | 1,379 | 24 | 0 |
| Uniform keys | `153d6e8` | 914 / 1,198 / 1,566 / 2,186 / 2,477 | 100% | 1.0 | 1,658 | 23 | 0 |
| Uniform keys | `33516af` | 896 / 1,189 / 1,781 / 2,082 / 2,780 | 100% | 1.0 | 0 | 16 | 0 |
| Uniform keys | `33516af` | 915 / 1,205 / 1,826 / 2,719 / 2,609 | 96% | 1.1 | 0 | 16 | 0 |
| Uniform keys | `33516af` | 912 / 1,202 / 1,816 / 2,231 / 2,787 | 100% | 1.0 | 0 | 16 | 0 |
| `surge-publishes` | `153d6e8` | 679 / 972 / 1,233 / 1,208 / 1,250 | 98% | 1.1 | 9,871 | 26 | 0 |
| `surge-publishes` | `153d6e8` | 894 / 536 / 1,192 / 1,185 / 1,495 | 60% | 1.2 | 9,323 | 25 | 0 |
| `surge-publishes` | `153d6e8` | 828 / 1,198 / 1,522 / 1,844 / 1,794 | 97% | 1.0 | 8,401 | 25 | 0 |
| `surge-publishes` | `33516af` | 919 / 958 / 1,734 / 1,873 / 1,827 | 98% | 2.0 | 0 | 10 | 0 |
| `surge-publishes` | `33516af` | 916 / 1,171 / 1,589 / 1,971 / 1,459 | 74% | 2.6 | 2 | 11 | 0 |
| `surge-publishes` | `33516af` | 891 / 1,201 / 1,793 / 1,908 / 2,169 | 100% | 1.6 | 0 | 11 | 0 |
| `surge-small` | `153d6e8` | 894 / 1,204 / 1,495 / 2,026 / 1,973 | 97% | 0.9 | 805 | 23 | 0 |
| `surge-small` | `153d6e8` | 896 / 1,204 / 1,835 / 2,276 / 2,630 | 100% | 0.9 | 643 | 22 | 0 |
| `surge-small` | `153d6e8` | 899 / 1,223 / 1,792 / 2,239 / 2,730 | 100% | 0.9 | 529 | 22 | 0 |
| `surge-small` | `33516af` | 897 / 1,191 / 1,792 / 2,994 / 5,672 | 100% | 1.4 | 0 | 10 | 0 |
| `surge-small` | `33516af` | 898 / 1,205 / 1,803 / 2,987 / 5,543 | 100% | 1.5 | 0 | 9 | 0 |
| `surge-small` | `33516af` | 897 / 1,209 / 1,803 / 3,000 / 5,464 | 100% | 1.2 | 0 | 10 | 0 |
| `surge-skewed` | `153d6e8` | 1,491 / 1,995 / 1,885 / 462 / 1,538 | 23% | 2.6 | 10,041 | 31 | 195, 158, 8 |
| `surge-skewed` | `153d6e8` | 1,498 / 1,992 / 2,742 / 2,546 / 3,470 | 93% | 1.1 | 5,622 | 26 | 0 |
| `surge-skewed` | `153d6e8` | 1,490 / 2,000 / 2,998 / 1,212 / 3,032 | 40% | 1.8 | 7,675 | 24 | 0 |
| `surge-skewed` | `33516af` | 1,496 / 1,977 / 2,944 / 3,219 / 5,418 | 100% | 1.5 | 0 | 11 | 0 |
| `surge-skewed` | `33516af` | 1,496 / 1,984 / 2,988 / 3,699 / 5,364 | 100% | 1.5 | 0 | 11 | 0 |
| `surge-skewed` | `33516af` | 1,495 / 1,991 / 2,772 / 3,392 / 5,486 | 100% | 1.5 | 0 | 11 | 0 |
| `surge-steal` | `153d6e8` | 304 / 491 / 504 / 615 / 721 | 100% | 1.0 | 1,661 | 28 | 0 |
| `surge-steal` | `153d6e8` | 222 / 484 / 691 / 812 / 952 | 100% | 1.1 | 1,646 | 27 | 2, 0, 0 |
| `surge-steal` | `153d6e8` | 800 / 941 / 955 / 1,207 / 866 | 72% | 1.0 | 1,514 | 30 | 0 |
| `surge-steal` | `33516af` | 935 / 1,167 / 1,410 / 1,946 / 2,393 | 100% | 1.4 | 0 | 9 | 0 |
| `surge-steal` | `33516af` | 802 / 1,131 / 1,406 / 1,746 / 2,180 | 100% | 1.6 | 0 | 9 | 0 |
| `surge-steal` | `33516af` | 972 / 1,140 / 1,520 / 2,038 / 2,407 | 100% | 1.4 | 0 | 9 | 0 |
| `slow-uplink` | `153d6e8` | 503 / 589 / 591 / 577 / 500 | 85% | 1.6 | 8,534 | 40 | 22, 5, 4 |
| `slow-uplink` | `153d6e8` | 542 / 733 / 569 / 556 / 444 | 61% | 1.6 | 5,759 | 47 | 654, 289, 20 |
| `slow-uplink` | `153d6e8` | 598 / 664 / 665 / 642 / 453 | 68% | 1.7 | 6,268 | 47 | 478, 198, 10 |
| `slow-uplink` | `33516af` | 808 / 882 / 1,016 / 1,160 / 1,185 | 100% | 3.2 | 1,132 | 16 | 11, 1, 0 |
| `slow-uplink` | `33516af` | 712 / 901 / 1,027 / 1,212 / 1,159 | 96% | 3.1 | 445 | 15 | 0 |
| `slow-uplink` | `33516af` | 764 / 999 / 1,032 / 1,202 / 1,239 | 100% | 3.1 | 704 | 16 | 0 |
| Processes | `153d6e8` | 461 / 605 / 622 / 554 / 557 | 89% | 2.1 | 120 | 36 | 6,937, 3,107, 104 |
| Processes | `153d6e8` | 595 / 801 / 1,195 / 1,125 / 1,454 | 94% | 1.6 | 27 | 28 | 2,884, 1,240, 100 |
| Processes | `153d6e8` | 566 / 736 / 1,196 / 1,264 / 1,507 | 100% | 1.3 | 27 | 28 | 3,214, 1,390, 68 |
| Processes | `33516af` | 540 / 658 / 773 / 1,745 / 2,209 | 100% | 3.3 | 55 | 6 | 2,807, 2,817, 92 |
| Processes | `33516af` | 590 / 779 / 1,151 / 1,520 / 2,749 | 100% | 3.1 | 41 | 8 | 1,412, 1,809, 40 |
| Processes | `33516af` | 587 / 731 / 1,106 / 1,466 / 3,104 | 100% | 3.5 | 79 | 9 | 1,604, 1,394, 41 |
| Processes, one step | `153d6e8` | 463 |  | 1.5 | 165 | 34 | 11,330, 4,949, 108 |
| Processes, one step | `153d6e8` | 1,040 |  | 0.7 | 142 | 25 | 9,474, 3,930, 109 |
| Processes, one step | `153d6e8` | 1,088 |  | 0.7 | 72 | 25 | 5,907, 2,500, 71 |
| Processes, one step | `33516af` | 1,432 |  | 3.0 | 31 | 13 | 1,037, 1,055, 77 |
| Processes, one step | `33516af` | 1,432 |  | 2.7 | 28 | 13 | 788, 1,081, 46 |
| Processes, one step | `33516af` | 1,741 |  | 1.4 | 2 | 16 | 19, 71, 53 |

Shared attempts flatter skewed keys: 3,333 to 3,469 a second against 2,609 to 2,787 with uniform ones. They also flatter uniform keys when there are few,
as in `surge-small.toml` and the runs with processes, where a success takes 6 to 16 datagrams.

The misses of `33516af` follow. Their causes are inferred from these figures; we took no profile.

- **`surge-publishes.toml`** fell to 74% once, and its median misses in every run. Publishes are no longer shed, and take capacity from lookups.
- **`slow-uplink.toml`** has more than twice the goodput at the top, at twice the median. One run has violations.
- **One process per router** no longer loses goodput, but the median reaches 3.5 s. Both commits have violations in every run, with timers up to 5 s late. The checker may miss this
  overload: it assumes a whole core per process unless the mean timer lag is 20 ms, and here 8 processes share one.
- **`surge-steal.toml`** reached 1.6 s once, and `surge-skewed.toml` and `surge-small.toml` are at the limit of 1.5 s.

## store-surge.toml

The partition heals at 130 s, under 200 lookups a second.

| Commit | Successes/s from 130 to 160 s | Median then, s | Failed lookups from 140 s | Failed publishes | Violations |
|---|---|---|---|---|---|
| `153d6e8` | 206 | 0.7 | 0 | 528 | 1, 0, 0 |
| `153d6e8` | 207 | 0.6 | 0 | 491 | 0 |
| `153d6e8` | 198 | 1.5 | 0 | 734 | 77, 11, 0 |
| `33516af` | 205 | 1.3 | 1 | 476 | 45, 8, 0 |
| `33516af` | 204 | 1.4 | 1 | 471 | 54, 16, 0 |
| `33516af` | 197 | 2.0 | 30 | 516 | 141, 51, 0 |

`33516af` misses the recovery target in every run. We suspect that lookups wait in the window behind retried publishes.

## hot-key.toml

`./netdb scenario run scenarios/hot-key.toml` had all 32 cores. The surge offers 12,000 lookups a second from 90 to 110 s, and 4,000 follow until 150 s. Goodput here is by
start time. No lookup failed before the surge, the crowd included.

| Commit | Successes/s in the surge | After it | Failed lookups in the surge | After it | Last failure | Datagrams per success in the surge | After it | Target's p99, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `153d6e8` | 8,417 | 3,978 | 71,295 | 359 | 125 s | 39.9 | 50.2 | 1,516 | 46, 9, 18 |
| `153d6e8` | 8,692 | 3,978 | 65,793 | 369 | 122 s | 41.5 | 52.0 | 1,520 | 36, 4, 32 |
| `153d6e8` | 6,506 | 3,963 | 109,524 | 980 | 121 s | 48.9 | 54.9 | 1,484 | 249, 44, 51 |
| `b684344` | 4,945 | 2,350 | 140,734 | 65,505 | the end | 49.9 | 93.0 | 1,726 | 353, 7, 11 |
| `b684344` | 5,028 | 2,355 | 139,081 | 65,291 | the end | 49.8 | 94.2 | 1,799 | 505, 18, 22 |
| `b684344` | 5,072 | 2,468 | 138,209 | 60,774 | the end | 49.8 | 88.4 | 1,669 | 414, 19, 47 |

Both commits saturate the machine in the surge. `153d6e8` is back at 15 to 17 cores by the end, and `b684344` stays at 31. In the surge it saves 829 to 858 publishes a second against 195 to 376,
and afterwards 76 to 106 against about 670. The checker excused 280,469 to 292,710 refusals, against 179,571 to 232,537. Most sampled violations are `BUSY` results after more than 10 s.

One run of `5121c52` with `duration = "195s"` was still overloaded at its end, with 550, 16 and 32 violations:

| Span, s | Successes/s | Failed lookups | Saved publishes/s | Refused publishes/s | Store queries/s | Lookup queries/s | Build requests/s | Key agreements/s |
|---|---|---|---|---|---|---|---|---|
| 80 to 90 | 3,967 | 0 | 197 | 0 | 2,700 | 27,900 | under 900 | 39,900 |
| 90 to 110 | 4,307 | 153,494 | 593 | 1,504 | 32,600 | 30,100 | 10,300 | 137,900 |
| 110 to 125 | 2,003 | 29,727 | 70 | 1,762 | 34,700 | 16,300 | 9,900 | 115,500 |
| 125 to 150 | 2,226 | 44,061 | 54 | 1,582 | 28,800 | 16,000 | 8,400 | 101,000 |
| 150 to 175 | 2,950 | 26,221 | 184 | 961 | 24,300 | 19,900 | 7,200 | 91,700 |
| 175 to 195 | 3,530 | 9,406 | 522 | 385 | 29,400 | 23,100 | 6,800 | 98,600 |

Retried publishes sustain the overload. From 110 to 150 s the network serves about 30,000 store queries a second and saves 54 to 70 publishes, where 14
store queries per publish are usual. Each refused publish still costs about 18 store queries and 5 build requests. Floodfills sent 1,416,594 `BUSY` replies,
counted 1,329,343 unpaid stores, and stored 2,255,492 records. Reconciliation rose from under 1 to 15 MB/s, which fits records that reach only some replicas.
The counters thus point to the store price: a publish is admitted, builds its tunnel, is refused as unpaid, and repeats. No single publish was traced.

The next thing to try is to hold back first and early publishes before they build a tunnel, while stores are being refused. The cost of the new code at a light load,
in `i2pd-parity.toml`, was not measured.

## Later commits

Two more series used the method above, with the [burst](lookup-bursts.md) on 8 further cores. The first alternated `153d6e8` and `e0e319d7`. The second, on another
virtual machine, alternated `2cc62706` and `141bfb0f`. Compare only within a series.

- `141bfb0f` has the [corrected window](lookup-bursts.md#on-idle-cores). `2cc62706` lacks it, and has an [experiment with repairs](#repairs-after-the-partition) instead.
- Goodput is the report's, by completion time. For `153d6e8`, which has no backlog, it is by start time.
- In the first round of `e0e319d7` the virtual cores waited 395 s for their host, against 1 to 24 s in all others. That round includes its `store-surge.toml`.

No service lapsed, and in the surges no lookup failed that began 10 s or more after the overload. The kinds of violations are the three above.

| Scenario | Commit | Successes/s at 4, 6, 10 and 20 times the load | Lowest | Median, s | Failed publishes | Datagrams per success at the top | Violations |
|---|---|---|---|---|---|---|---|
| `surge` | `153d6e8` | 1,197 / 1,808 / 1,475 / 1,924 | 82% | 1.07 | 1,616 | 23 | 0 |
| `surge` | `153d6e8` | 1,178 / 1,339 / 1,733 / 1,836 | 100% | 1.00 | 1,458 | 23 | 0 |
| `surge` | `153d6e8` | 1,197 / 1,808 / 2,552 / 1,921 | 75% | 1.02 | 1,541 | 24 | 0 |
| `surge` | `e0e319d7` | 1,217 / 1,257 / 1,722 / 2,505 | 100% | 1.58 | 637 | 10 | 0; 0; 1 |
| `surge` | `e0e319d7` | 1,169 / 1,803 / 1,908 / 2,966 | 100% | 1.49 | 454 | 11 | 0 |
| `surge` | `e0e319d7` | 1,152 / 1,041 / 1,797 / 2,683 | 90% | 1.50 | 471 | 10 | 0 |
| `surge` | `2cc62706` | 1,132 / 1,714 / 2,405 / 3,267 | 100% | 1.44 | 346 | 12 | 0 |
| `surge` | `2cc62706` | 1,189 / 1,787 / 2,511 / 3,567 | 100% | 1.38 | 179 | 12 | 0 |
| `surge` | `2cc62706` | 1,172 / 1,529 / 2,496 / 3,345 | 100% | 1.56 | 388 | 12 | 0 |
| `surge` | `141bfb0f` | 1,187 / 1,728 / 2,079 / 3,081 | 100% | 1.55 | 607 | 11 | 0 |
| `surge` | `141bfb0f` | 1,189 / 1,788 / 2,174 / 3,635 | 100% | 1.52 | 245 | 12 | 0 |
| `surge` | `141bfb0f` | 1,185 / 1,578 / 2,394 / 3,460 | 100% | 1.53 | 634 | 12 | 0 |
| Uniform keys | `153d6e8` | 1,143 / 1,657 / 2,057 / 1,760 | 86% | 1.03 | 1,710 | 24 | 0 |
| Uniform keys | `153d6e8` | 943 / 1,378 / 1,498 / 1,595 | 100% | 1.02 | 2,115 | 23 | 0 |
| Uniform keys | `153d6e8` | 1,197 / 1,808 / 1,729 / 2,051 | 96% | 0.99 | 1,333 | 24 | 0 |
| Uniform keys | `e0e319d7` | 1,158 / 852 / 1,459 / 1,777 | 74% | 1.44 | 572 | 16 | 0 |
| Uniform keys | `e0e319d7` | 1,161 / 1,701 / 1,537 / 2,024 | 90% | 1.15 | 724 | 16 | 0 |
| Uniform keys | `e0e319d7` | 1,082 / 1,222 / 1,947 / 2,066 | 100% | 1.13 | 387 | 16 | 0 |
| Uniform keys | `2cc62706` | 1,151 / 1,807 / 1,757 / 2,415 | 97% | 1.25 | 473 | 16 | 0 |
| Uniform keys | `2cc62706` | 1,180 / 1,541 / 2,621 / 2,944 | 100% | 1.19 | 184 | 16 | 0 |
| Uniform keys | `2cc62706` | 1,164 / 1,787 / 2,066 / 2,666 | 100% | 1.23 | 289 | 16 | 0 |
| Uniform keys | `141bfb0f` | 1,187 / 1,640 / 1,607 / 2,082 | 98% | 1.23 | 704 | 16 | 0; 0; 1 |
| Uniform keys | `141bfb0f` | 1,182 / 1,793 / 2,076 / 3,141 | 100% | 1.17 | 183 | 16 | 0 |
| Uniform keys | `141bfb0f` | 1,189 / 1,544 / 2,387 / 2,780 | 100% | 1.18 | 373 | 16 | 0 |
| `surge-publishes` | `153d6e8` | 963 / 870 / 1,267 / 1,541 | 90% | 1.05 | 9,996 | 24 | 0; 0; 2 |
| `surge-publishes` | `153d6e8` | 961 / 463 / 948 / 1,024 | 48% | 1.22 | 10,682 | 26 | 0 |
| `surge-publishes` | `153d6e8` | 1,197 / 1,802 / 1,793 / 1,424 | 79% | 1.06 | 8,622 | 25 | 0 |
| `surge-publishes` | `e0e319d7` | 1,103 / 1,034 / 1,496 / 1,918 | 94% | 1.97 | 4,216 | 9 | 0 |
| `surge-publishes` | `e0e319d7` | 1,123 / 1,610 / 1,934 / 2,295 | 100% | 1.65 | 3,320 | 10 | 0 |
| `surge-publishes` | `e0e319d7` | 1,151 / 1,355 / 1,637 / 2,177 | 100% | 1.66 | 3,697 | 10 | 1; 0; 0 |
| `surge-publishes` | `2cc62706` | 1,183 / 1,666 / 2,034 / 2,556 | 100% | 1.59 | 2,921 | 11 | 0 |
| `surge-publishes` | `2cc62706` | 1,167 / 1,754 / 2,191 / 2,831 | 100% | 1.46 | 1,946 | 11 | 0 |
| `surge-publishes` | `2cc62706` | 1,118 / 1,471 / 1,867 / 2,544 | 100% | 1.55 | 2,951 | 11 | 0 |
| `surge-publishes` | `141bfb0f` | 1,184 / 1,524 / 1,822 / 2,333 | 100% | 1.74 | 3,303 | 10 | 0 |
| `surge-publishes` | `141bfb0f` | 1,188 / 1,713 / 2,285 / 2,814 | 100% | 1.53 | 2,062 | 11 | 0 |
| `surge-publishes` | `141bfb0f` | 1,186 / 1,448 / 1,921 / 2,739 | 100% | 1.48 | 2,791 | 11 | 0 |
| `surge-small` | `153d6e8` | 1,199 / 1,535 / 2,650 / 2,222 | 84% | 0.92 | 710 | 22 | 0 |
| `surge-small` | `153d6e8` | 1,199 / 1,573 / 2,025 / 2,204 | 100% | 0.87 | 778 | 22 | 0 |
| `surge-small` | `153d6e8` | 1,199 / 1,786 / 2,763 / 2,494 | 90% | 0.93 | 722 | 22 | 0 |
| `surge-small` | `e0e319d7` | 1,188 / 1,759 / 2,413 / 4,198 | 100% | 1.65 | 191 | 9 | 0 |
| `surge-small` | `e0e319d7` | 1,188 / 1,768 / 2,585 / 4,682 | 100% | 1.61 | 128 | 9 | 0 |
| `surge-small` | `e0e319d7` | 1,193 / 1,759 / 2,678 / 4,366 | 100% | 1.66 | 87 | 9 | 0 |
| `surge-small` | `2cc62706` | 1,190 / 1,767 / 2,639 / 4,910 | 100% | 1.55 | 128 | 9 | 0 |
| `surge-small` | `2cc62706` | 1,190 / 1,766 / 2,829 / 4,948 | 100% | 1.42 | 62 | 10 | 0 |
| `surge-small` | `2cc62706` | 1,190 / 1,762 / 2,432 / 4,724 | 100% | 1.52 | 115 | 9 | 0 |
| `surge-small` | `141bfb0f` | 1,193 / 1,768 / 2,738 / 4,777 | 100% | 1.72 | 182 | 9 | 0 |
| `surge-small` | `141bfb0f` | 1,189 / 1,768 / 2,964 / 5,303 | 100% | 1.42 | 51 | 11 | 0 |
| `surge-small` | `141bfb0f` | 1,189 / 1,769 / 2,822 / 4,879 | 100% | 1.51 | 165 | 10 | 0 |
| `surge-skewed` | `153d6e8` | 1,995 / 2,819 / 500 / 1,736 | 18% | 3.83 | 10,428 | 28 | 102; 86; 6 |
| `surge-skewed` | `153d6e8` | 1,995 / 553 / 1,125 / 2,081 | 28% | 4.78 | 10,280 | 25 | 326; 312; 6 |
| `surge-skewed` | `153d6e8` | 1,995 / 3,003 / 1,725 / 2,423 | 57% | 1.65 | 7,180 | 24 | 0; 0; 1 |
| `surge-skewed` | `e0e319d7` | 877 / 1,562 / 2,870 / 4,357 | 100% | 2.92 | 4,811 | 10 | 2; 0; 239 |
| `surge-skewed` | `e0e319d7` | 1,969 / 2,917 / 3,395 / 4,802 | 100% | 1.73 | 2,778 | 10 | 0; 0; 5 |
| `surge-skewed` | `e0e319d7` | 1,952 / 2,870 / 3,398 / 4,804 | 100% | 1.68 | 3,115 | 10 | 0; 0; 3 |
| `surge-skewed` | `2cc62706` | 1,965 / 2,975 / 3,785 / 5,277 | 100% | 1.64 | 2,081 | 11 | 0 |
| `surge-skewed` | `2cc62706` | 1,970 / 2,974 / 4,471 / 6,274 | 100% | 1.54 | 1,145 | 12 | 0 |
| `surge-skewed` | `2cc62706` | 1,727 / 3,147 / 3,966 / 5,814 | 100% | 1.62 | 1,363 | 12 | 0 |
| `surge-skewed` | `141bfb0f` | 1,958 / 2,985 / 2,946 / 5,283 | 99% | 1.97 | 2,617 | 11 | 0 |
| `surge-skewed` | `141bfb0f` | 1,976 / 2,970 / 4,460 / 6,234 | 100% | 1.56 | 1,226 | 12 | 0 |
| `surge-skewed` | `141bfb0f` | 1,970 / 2,960 / 4,112 / 6,030 | 100% | 1.58 | 1,264 | 12 | 0 |
| `surge-steal` | `153d6e8` | 882 / 676 / 931 / 602 | 65% | 1.29 | 2,441 | 31 | 0; 0; 2 |
| `surge-steal` | `153d6e8` | 431 / 555 / 645 / 638 | 99% | 1.20 | 2,380 | 30 | 10; 4; 0 |
| `surge-steal` | `153d6e8` | 953 / 1,257 / 1,240 / 752 | 60% | 1.11 | 1,724 | 30 | 0 |
| `surge-steal` | `e0e319d7` | 932 / 947 / 1,362 / 1,767 | 100% | 2.20 | 591 | 9 | 0; 0; 2 |
| `surge-steal` | `e0e319d7` | 1,235 / 1,278 / 1,424 / 2,220 | 100% | 1.93 | 448 | 10 | 0 |
| `surge-steal` | `e0e319d7` | 1,081 / 1,174 / 1,538 / 2,125 | 100% | 1.97 | 519 | 9 | 0; 0; 3 |
| `surge-steal` | `2cc62706` | 1,196 / 1,615 / 1,954 / 2,436 | 100% | 1.89 | 352 | 10 | 0 |
| `surge-steal` | `2cc62706` | 1,255 / 1,778 / 2,001 / 2,634 | 100% | 1.66 | 273 | 10 | 0 |
| `surge-steal` | `2cc62706` | 1,179 / 1,257 / 1,666 / 2,486 | 100% | 1.66 | 323 | 10 | 0 |
| `surge-steal` | `141bfb0f` | 1,133 / 1,365 / 1,701 / 2,205 | 100% | 1.94 | 752 | 10 | 0; 0; 2 |
| `surge-steal` | `141bfb0f` | 1,154 / 1,402 / 2,225 / 2,875 | 100% | 1.62 | 392 | 11 | 1; 1; 1 |
| `surge-steal` | `141bfb0f` | 1,123 / 1,520 / 1,841 / 2,616 | 100% | 1.82 | 415 | 11 | 0; 0; 1 |
| `slow-uplink` | `153d6e8` | 480 / 657 / 552 / 524 | 80% | 1.53 | 8,930 | 39 | 2; 0; 3 |
| `slow-uplink` | `153d6e8` | 621 / 615 / 595 / 531 | 86% | 1.56 | 9,044 | 38 | 5; 3; 48 |
| `slow-uplink` | `153d6e8` | 612 / 650 / 534 / 515 | 79% | 1.63 | 7,116 | 39 | 3; 5; 0 |
| `slow-uplink` | `e0e319d7` | 907 / 879 / 1,086 / 1,489 | 97% | 2.74 | 3,594 | 11 | 0; 1; 1 |
| `slow-uplink` | `e0e319d7` | 880 / 1,008 / 1,132 / 1,440 | 100% | 2.85 | 2,989 | 13 | 0; 3; 0 |
| `slow-uplink` | `e0e319d7` | 917 / 1,039 / 1,221 / 1,455 | 100% | 2.79 | 2,926 | 12 | 2; 1; 0 |
| `slow-uplink` | `2cc62706` | 955 / 1,043 / 1,178 / 1,446 | 100% | 2.93 | 1,787 | 14 | 4; 1; 0 |
| `slow-uplink` | `2cc62706` | 947 / 1,049 / 1,117 / 1,266 | 100% | 3.19 | 1,092 | 16 | 3; 1; 1 |
| `slow-uplink` | `2cc62706` | 926 / 1,021 / 1,095 / 1,265 | 100% | 3.24 | 1,575 | 16 | 5; 2; 0 |
| `slow-uplink` | `141bfb0f` | 858 / 1,005 / 1,112 / 1,353 | 100% | 3.06 | 2,097 | 14 | 3; 1; 1 |
| `slow-uplink` | `141bfb0f` | 968 / 921 / 1,102 / 1,233 | 95% | 3.26 | 1,240 | 17 | 7; 6; 1 |
| `slow-uplink` | `141bfb0f` | 904 / 1,032 / 1,156 / 1,237 | 100% | 3.24 | 1,477 | 16 | 4; 1; 0 |
| Processes | `153d6e8` | 641 / 767 / 720 / 748 | 94% | 1.74 | 102 | 30 | 10,193; 4,363; 102 |
| Processes | `153d6e8` | 614 / 652 / 448 / 785 | 69% | 2.57 | 99 | 31 | 10,223; 4,237; 108 |
| Processes | `153d6e8` | 801 / 1,212 / 1,386 / 1,277 | 92% | 1.47 | 36 | 29 | 2,634; 1,077; 81 |
| Processes | `e0e319d7` | 784 / 1,182 / 1,664 / 2,755 | 100% | 3.16 | 31 | 8 | 911; 1,331; 22 |
| Processes | `e0e319d7` | 791 / 1,199 / 1,879 / 3,460 | 100% | 2.42 | 13 | 11 | 166; 205; 13 |
| Processes | `e0e319d7` | 797 / 1,186 / 1,864 / 3,347 | 100% | 2.06 | 2 | 10 | 125; 194; 7 |
| Processes | `2cc62706` | 795 / 1,181 / 1,837 / 3,148 | 100% | 2.56 | 30 | 10 | 525; 813; 10 |
| Processes | `2cc62706` | 791 / 1,197 / 1,968 / 3,564 | 100% | 2.16 | 11 | 12 | 20; 139; 11 |
| Processes | `2cc62706` | 794 / 1,194 / 1,916 / 3,401 | 100% | 2.08 | 11 | 11 | 75; 464; 5 |
| Processes | `141bfb0f` | 791 / 1,194 / 1,876 / 3,068 | 100% | 2.90 | 31 | 10 | 336; 1,105; 16 |
| Processes | `141bfb0f` | 795 / 1,196 / 1,954 / 3,616 | 100% | 2.38 | 10 | 13 | 14; 86; 7 |
| Processes | `141bfb0f` | 796 / 1,192 / 1,952 / 3,564 | 100% | 2.16 | 12 | 12 | 60; 150; 11 |

We read one finding per run, the latest of the report's examples of its most frequent kind. The causes are inferred, without a profile.

- **The median** misses mostly at 20 times the load. With uniform keys `surge.toml` has 1.2 s against 1.5 s, so the excess is probably calls that
  wait to share an operation, and that would otherwise have failed.
- **Publishes fail again,** because they are [deferred](deferred-publishes.md). The sampled publishes among the violations of `141bfb0f` began 1 to 3 s after the surge, and ended `BUSY` just
  after the checker's 10 s.
- **`slow-uplink.toml`** has the same with lookups that began 1 to 4 s after the surge. One lookup, at 132.880 s, failed in two runs. A backlog that is served
  newest first would starve exactly these.
- **With one process per router** the sampled lookups ended `BUSY` after 10.2 to 11.0 s, and overload excuses no late result.

### Repairs after the partition

| Commit | Successes/s from 130 to 160 s | Median then, s | Failed lookups from 140 s | Failed publishes | Violations |
|---|---|---|---|---|---|
| `153d6e8` | 197 | 1.13 | 0 | 712 | 13; 0; 0 |
| `153d6e8` | 198 | 0.82 | 0 | 630 | 3; 0; 0 |
| `153d6e8` | 198 | 0.87 | 0 | 585 | 1; 0; 0 |
| `e0e319d7` | 204 | 1.19 | 0 | 487 | 22; 3; 0 |
| `e0e319d7` | 207 | 1.34 | 0 | 466 | 5; 0; 0 |
| `e0e319d7` | 200 | 1.55 | 1 | 492 | 34; 11; 2 |
| `141bfb0f` | 208 | 0.82 | 0 | 501 | 1; 0; 0 |
| `141bfb0f` | 210 | 0.80 | 0 | 489 | 0 |
| `141bfb0f` | 195 | 1.93 | 6 | 642 | 100; 31; 1 |
| `2cc62706` | 210 | 0.57 | 0 | 454 | 0 |
| `2cc62706` | 210 | 0.56 | 0 | 447 | 0 |
| `2cc62706` | 209 | 0.66 | 0 | 460 | 0; 0; 3, in the first seconds of the setup |

A flight recording of `store-surge.toml`, on a shared machine, points to repairs rather than to retried publishes. Both cores are saturated for 15 s after the healing.
In the first 5 s, 44% of the Java samples are in the digests and range checks of reconciliation. Only fetches are [paced](repair-pacing.md), so a floodfill starts its sessions
at once, and each scans the store on both sides. Before each fetch a session also filters its whole page again. C2 takes up to 35% of both cores meanwhile;
`scenario run` does not have a router's compiler options.

`2cc62706` sends a session's first page through the same pacer, and filters only the versions of the next fetch. The two were not measured separately. It has no
violation after the healing, and none in seeds 1 to 288. It has no test of its own yet, and is not part of `141bfb0f`.

Main has that change as `73cfcd06`, on top of the corrected window, and reverts it in the next commit. It was [measured and restored later](repair-pacing.md#sessions-and-the-compiler-on-real-sockets).

## Shipped settings on shared hosts

Commit `f67bb8de` ran each scenario three times, and no run was repeated or discarded. The [method](#method) differs as follows:

- The launcher had no additional JVM options, so `scenario run` took a fifth of the 32 GiB as its heap. Java was OpenJDK 17.0.15.
- Nine virtual machines with 8 AMD EPYC cores each ran at most two scenarios at a time, pinned to at most 4 cores in all. A scenario's three runs had three different machines.
- The guests show no hyperthread siblings, and a loop on one core beside each other core found none. That loop's speed ranged over a factor of 1.8 on one machine,
  so we infer that the cores share physical ones with other guests. "Steal" is the whole machine's steal time during the run.
- No older commit ran alternately, so a difference from the series above may be due to the machines.

In all 27 runs no service lapsed, and no lookup failed that began at 140 s or later; the surge or partition ends at 130 s. No call of the measured part took over 10 s:
the reports count a failure as at least 10 s, and no exact maximum is higher. The median is the worst of all steps. Every failed call in this table's measured parts ended `BUSY`.

| Scenario | Successes/s at 4, 6, 10 and 20 times the load | Lowest | Median, s | Failed lookups | Failed publishes: measured; before | Datagrams per success at the top | Violations | Steal, s |
|---|---|---|---|---|---|---|---|---|
| `surge` | 1,170 / 1,788 / 2,736 / 3,792 | 100% | 1.47 | 77,202 | 345; 0 | 13 | 0 | 20 |
| `surge` | 1,190 / 1,783 / 2,426 / 3,445 | 100% | 1.35 | 98,137 | 377; 74 | 12 | 0 | 16 |
| `surge` | 1,190 / 1,755 / 2,916 / 3,691 | 100% | 1.41 | 78,167 | 409; 0 | 13 | 0 | 2 |
| Uniform keys | 1,187 / 1,744 / 2,660 / 3,035 | 100% | 1.13 | 112,794 | 225; 7 | 16 | 0 | 6 |
| Uniform keys | 1,188 / 1,726 / 2,283 / 2,773 | 100% | 1.13 | 132,388 | 373; 29 | 16 | 0 | 4 |
| Uniform keys | 1,189 / 1,660 / 2,619 / 2,440 | 93% | 1.16 | 137,916 | 670; 76 | 16 | 0 | 18 |
| `surge-publishes` | 1,190 / 1,526 / 2,518 / 2,833 | 100% | 1.49 | 124,762 | 2,314; 45 | 12 | 0 | 7 |
| `surge-publishes` | 1,190 / 1,764 / 2,433 / 2,741 | 100% | 1.45 | 128,798 | 2,973; 8 | 12 | 0 | 18 |
| `surge-publishes` | 1,188 / 1,721 / 2,522 / 2,789 | 100% | 1.45 | 125,223 | 2,760; 24 | 12 | 0 | 6 |
| `surge-small` | 1,188 / 1,764 / 2,929 / 5,409 | 100% | 1.39 | 13,423 | 199; 0 | 11 | 0 | 33 |
| `surge-small` | 1,189 / 1,766 / 2,886 / 5,386 | 100% | 1.16 | 15,363 | 42; 0 | 12 | 0 | 36 |
| `surge-small` | 1,191 / 1,766 / 2,908 / 4,967 | 100% | 1.41 | 30,310 | 75; 0 | 10 | 0 | 20 |
| `surge-skewed` | 1,980 / 2,964 / 4,596 / 6,282 | 100% | 1.61 | 133,954 | 1,346; 0 | 13 | 0 | 2 |
| `surge-skewed` | 1,759 / 3,079 / 3,963 / 5,402 | 100% | 1.86 | 183,473 | 2,452; 24 | 12 | 0 | 12 |
| `surge-skewed` | 1,968 / 2,906 / 4,071 / 5,786 | 100% | 1.61 | 165,740 | 1,723; 1 | 12 | 0 | 12 |
| `surge-steal` | 1,222 / 1,680 / 1,613 / 2,297 | 96% | 1.71 | 164,989 | 275; 29 | 10 | 0 | 7 |
| `surge-steal` | 1,188 / 1,445 / 1,791 / 2,472 | 100% | 1.59 | 157,096 | 188; 33 | 11 | 0 | 18 |
| `surge-steal` | 1,197 / 1,626 / 1,959 / 2,570 | 100% | 1.57 | 147,995 | 345; 22 | 11 | 1 | 6 |
| `slow-uplink` | 930 / 1,055 / 1,234 / 1,487 | 100% | 2.70 | 224,203 | 1,888; 40 | 14 | 0 | 42 |
| `slow-uplink` | 954 / 1,055 / 1,163 / 1,359 | 100% | 2.92 | 231,114 | 2,422; 4 | 14 | 1 | 70 |
| `slow-uplink` | 922 / 1,035 / 1,191 / 1,228 | 100% | 3.08 | 235,378 | 1,097; 24 | 17 | 0 | 31 |
| Processes | 797 / 1,204 / 1,976 / 3,802 | 100% | 1.28 | 3,413 | 1; 6 | 12 | 0 | 20 |
| Processes | 796 / 1,195 / 1,969 / 3,894 | 100% | 1.38 | 2,862 | 0; 45 | 13 | 0 | 16 |
| Processes | 792 / 1,201 / 1,973 / 3,888 | 100% | 1.19 | 3,266 | 0; 5 | 12 | 0 | 2 |

- **The violations** are `publish_availability` in `surge-steal.toml`, `BUSY` from 131.6 to 140.2 s, and `lookup_availability` in `slow-uplink.toml`, `BUSY` from 131.5 to 140.0 s.
  Only `slow-uplink.toml` failed lookups that began after the surge: 3, 7 and 4, all before 132 s.
- **The median** misses in every run of `surge-skewed.toml`, `surge-steal.toml` and `slow-uplink.toml`, the last from 6 times the load on. We took no profile.
- **The second run of `surge-skewed.toml`** had its worst median at only 4 times the load, where 1,567 lookups failed, and none failed at 6 times. Its CPU usage rose from 2.8 to 3.9 cores
  within that step, with timers up to 437 ms late. The checker excused the failures as overload. We did not find the cause. Its median at 20 times was 1.63 s.
- **Publishes fail before the measured part** in 19 runs, without a violation. In the two logs that we read, they ended `BUSY` 15 to 25 s after the start, while the cold JVM saturated its cores.

`store-surge.toml` has violations in every run. All sampled ones are lookups that ended `BUSY`. Both cores are saturated for 10 s or more after the healing.

| Successes/s from 130 to 160 s | Median then, s | Failed lookups then | Failed publishes: measured; before | `promise_1`; `lookup_availability` | Start of the sampled violations, s | Steal, s |
|---|---|---|---|---|---|---|
| 199 | 1.72 | 40 | 685; 2 | 16; 2 | 130.7 to 136.8 | 68 |
| 195 | 1.79 | 247 | 649; 0 | 95; 17 | 129.8 to 135.6 | 107 |
| 210 | 0.76 | 1 | 506; 0 | 1; 0 | 136.1 | 51 |

One simulated run each of the same commit had no violation, no lapse, no call over 10 s, and no failed lookup that began after the surge. On `14d9569` no publish failed in them,
and the goodput at the top was 3,166, 2,292, 3,748 and 2,513.

| Scenario | Goodput at 1,800/s | At 3,000/s | At 6,000/s | p50; p99 of successes at 6,000/s | Datagrams per success at 300/s; at 6,000/s | Failed publishes |
|---|---|---|---|---|---|---|
| `surge.toml` | 1,783 | 2,418 | 3,180 | 897; 8,978 ms | 25.4; 10.6 | 106 of 2,222 |
| `surge-publishes.toml` | 1,766 | 2,146 | 2,659 | 1,028; 9,044 ms | 26.2; 10.6 | 1,640 of 10,747 |
| `surge-small.toml` | 1,765 | 2,556 | 3,495 | 1,303; 9,044 ms | 23.1; 9.5 | 179 of 2,120 |
| `surge-steal.toml` | 1,505 | 1,870 | 2,538 | 1,262; 8,978 ms | 25.4; 9.6 | 48 of 2,164 |

## hot-key.toml on `f67bb8de`

Three runs in a row on 32 cores, none with a violation or a lapse. Compilations and single simulations ran beside the first.

| Goodput in the surge | Its median, s | Failed lookups in it | After it | The last began at | Failed publishes | Target's p99, ms |
|---|---|---|---|---|---|---|
| 7,110 | 2.61 | 68,408 | 2,350 | 147 s | 64,556 | 1,736 |
| 9,844 | 1.46 | 13,493 | 5 | 113 s | 9,321 | 1,566 |
| 10,405 | 1.38 | 5,696 | 0 | 110 s | 4,232 | 1,537 |

The surge ends at 110 s. The checker excuses the first run's failures up to 37 s later, so that excuse is too wide for this scenario. Retried publishes probably sustained the overload.

## Measurements of overload

Simulated figures are in virtual time, with stand-in cryptography and a [model of the processors](../docs/simulator.md#processors).
[The page of figures](development-figures.md#real-machines) has load steps and a cold start on real machines, and
[batched attestation](../docs/protocol/attestation.md#measurements) the highest rates of one key.

### 1,000 simulated machines

20,000 routers and 2,500 floodfills on 1,000 one-core hosts, with 5% of the floodfills silent and 40,000 lookups a second. Each row is one
run per seed of commit `7ee167a4`, by default with seed 10. No seed but 11 was used for tuning. Rows marked * are of `0a0efe24` or shortly before it, with seed 52190.
The scenario needs a heap of 24 GiB.

```sh
./netdb scenario simulate scenarios/thousand-hosts.toml --out report     # --datagram-cost-us changes the cost
```

| Variant | Failed lookups | p99 | Datagrams per lookup |
|---|---|---|---|
| As shipped, 230 µs a datagram, with seeds 10, 11 and 12 | 0 | 839, 826 and **885** ms | 25.5, 25.4 and 25.6 |
| 260 µs a datagram | 0 | 874 ms | 25.5 |
| 290 µs | 0 | 931 ms | 25.2 |
| 290 µs, with seeds 13, 14 and 15, on `22e01853` | **440** in the ramp and its next 3 s; 0; 0 | 1,071, 915 and 1,137 ms | 25.3, 25.0 and 25.2 |
| The same with [seed 11](bugs/1137-proxies-keep-replicas-saturated.md), on `54e91ca0` with an earlier form of the proxies' backoff | **1,294** when it was stopped at second 110 of 150, and about 70 more a second | | |
| 60,000 routers, with seeds 10 and 11 | 0 | 876 and 856 ms | 26.96 and 26.8 |
| 2% of the hosts are 3 times too slow * | 0 | 1,067 ms | 25.7 |
| 2% of the hosts lack a quarter of their links * | 0 | 1,032 ms | 26.0 |
| A tenth of the routers crash, on `f945a866` | 0 | 2,005 ms | 29.0 |

A bare round trip through a tunnel has a p99 of 672 to 680 ms. The targets are no failure, and up to 260 µs also 1.3 times that p99 and 27 datagrams.
Bold figures **miss** them, and 874 and 876 ms are at the limit. [The journal](lookup-tail.md) has the profile.
[Sudden crowds](../docs/protocol/attestation.md#measurements) have their own scenario.

### Surges

`./netdb scenario simulate scenarios/surge.toml --out report` raises the load on two modelled cores in steps from 300 to 6,000 lookups a second.
Goodput counts successes by the time at which they end. One run each of commit `4cb9fccf`:

| Scenario | Goodput at 1,800/s | At 3,000/s | At 6,000/s | p50; p99 of successes at 6,000/s | Datagrams per success at 300/s; at 6,000/s | Failed publishes |
|---|---|---|---|---|---|---|
| `surge.toml` | 1,782 | 2,308 | 3,091 | 881; 8,978 ms | 26.1; 10.9 | 191 of 2,303 |
| `surge-publishes.toml` | 1,690 | 1,942 | 2,411 | 1,036; 9,044 ms | 29.0; 12.3 | 2,788 of 10,872 |
| `surge-small.toml` | 1,766 | 2,609 | 4,140 | 1,573; 8,978 ms | 23.2; 8.3 | 287 of 2,135 |
| `surge-steal.toml` | 1,473 | 1,801 | 2,343 | 1,311; 9,044 ms | 26.5; 10.2 | 67 of 2,195 |

The failed calls end `BUSY`. No service lapses, no lookup that begins after the surge fails, and there is no
violation. Goodput keeps rising because waiting calls share lookups, so a load with many more distinct keys would gain less.

### Real sockets

Past the peak, goodput should stay at 90% of the peak, and the median success should take under 1.5 s. These are three runs each of commit `f67bb8de`,
with `./netdb scenario run` on 2 virtual AMD EPYC cores, or 4 for `surge-skewed.toml`. The hosts were shared, and a core's speed varies by up to a factor of 2.
[The journal](overload-on-sockets.md#shipped-settings-on-shared-hosts) has the method and every run.

| Scenario | Goodput at 20 times the load | Lowest share of the peak | Worst step's median, s | Failed publishes | Violations per run |
|---|---|---|---|---|---|
| `surge.toml` | 3,445 to 3,792 | 100% | 1.35 to 1.47 | 345 to 409 | 0 |
| The same with uniform keys | 2,440 to 3,035 | 93% | 1.13 to 1.16 | 225 to 670 | 0 |
| `surge-publishes.toml` | 2,741 to 2,833 | 100% | 1.45 to 1.49 | 2,314 to 2,973 | 0 |
| `surge-small.toml` | 4,967 to 5,409 | 100% | 1.16 to 1.41 | 42 to 199 | 0 |
| `surge-skewed.toml` | 5,402 to 6,282 | 100% | **1.61 to 1.86** | 1,346 to 2,452 | 0 |
| `surge-steal.toml` | 2,297 to 2,570 | 96% | **1.57 to 1.71** | 188 to 345 | 0, 0, **1** |
| `slow-uplink.toml` | 1,228 to 1,487 | 100% | **2.70 to 3.08** | 1,097 to 2,422 | 0, **1**, 0 |
| 16 routers, one process each | 3,802 to 3,894 | 100% | 1.19 to 1.38 | 0 to 1 | 0 |

Bold figures **miss** their target. The two violations are a publish and a lookup that began within 2 s of the surge's end and ended `BUSY`.

In these runs and those of `store-surge.toml`, no service lapsed, no measured call took over 10 s, and no lookup failed that began 10 s or more after
the surge of lookups or the partition. The figures omit the setup, where cold JVMs publish every service: up to 76 publishes failed there, in 19 of the 27 runs.

- `store-surge.toml` **misses**, because its cores saturate when the partition heals. Three runs had **18**, **112** and **1** violations, and medians of **1.72**, **1.79** and 0.76 s
  in the next 30 s. The sampled violations are lookups that began within 7 s of the healing and ended `BUSY`. Runs that lose more CPU time to their host
  [have more](repair-pacing.md). Around the partition and its healing, 506 to 685 publishes failed.
- `hot-key.toml` on 32 cores has no violation in three runs of commit `f67bb8de`. In two, its surge of 12,000 lookups a second has a goodput of 9,844 and 10,405,
  at medians of 1.46 and 1.38 s, and no lookup fails from 3 s after it. The third shared the machine with compilations and **misses**: 7,110 at 2.6 s, and 2,350
  lookups fail in the next 37 s.

### One client's burst

`tools/lookup-burst/run 4000 2` starts a devnet of 17 processes with 40 ms each way on every link. One client of a new router then starts
4,000 lookups of different keys, through the Java API and HTTP, just after the router's start and once it is idle.

| Three runs of commit `141bfb0f`, on 8 otherwise idle AMD EPYC cores | Result |
|---|---|
| Bursts that were all `FOUND` | 24 of 24 |
| Slowest call of a burst | 4.3 to 8.3 s on the idle router, and 5.6 to 8.8 s just after its start |
| Another identity on the idle router | Its median was 1.01 to 1.27 times the usual. Its slowest call **missed** the target of twice the usual in 1 of 12 bursts, with 2.2 times. |

The burst needs about 2 s of processor time on the router's loop while its JVM is cold. With a fifth of a core, a part of it ends `BUSY`.
The journal has [the variants](lookup-bursts.md) and [runs with pauses](bugs/1143-burst-on-a-paused-router.md).
