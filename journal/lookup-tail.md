# What forms the tail of lookups

## Problem

`thousand-hosts.toml` should have a p99 of at most 1.3 times the floor, about 875 ms, at 27 datagrams per lookup. Seeds 5, 6 and 7 gave 907, 861 and
1,364 ms, and 60,000 routers 1,163 ms at 27.7. `peak.toml` had 755 ms, against 729 in release 0.1.0. The design also asked for a simpler fan-out.

All figures are from the simulator, one run each. A throwaway patch logged each lookup's attempts, its tunnel's round trip and the time for which the last
relay held it. Variants were patches too, unless a commit is named. Differences under 5 ms are noise.

## Profile

Percent of all lookups that exceed the target, on `a6b0eaa7`. The p99 meets it if the sum is under 1.

| Cause | `peak.toml`, seed 1: over 729 ms | 1,000 hosts, seed 5: over 875 ms | Seed 7 | 60,000 routers, seed 5 |
|---|---|---|---|---|
| A direct lookup without any loss | 0.08 | 0 | 0 | 0 |
| A link repaired or delayed a cell | 0.65 | 0.26 | 0.30 | 0.38 |
| The last relay replaced a target | 0.23 | 0.11 | 0.11 | 0.20 |
| The first attempt got no response, or an insufficient one | 0.08 | 0.23 | 0.15 | 0.31 |
| Proxied lookups, all causes | 0.25 | 0.60 | 1.44 | 0.89 |
| **Sum**, with minor causes | 1.31 | 1.21 | 1.99 | 1.78 |

| Datagrams per lookup | `peak.toml` | 60,000 routers |
|---|---|---|
| Cells, of which 6 are essential | 6.8 | 7.5 |
| Link acknowledgments | 3.4 | 3.8 |
| Lookup, proxy and attestation queries | 7.0 | 6.7 |
| Queries of upkeep and publishes | 0.5 | 0.9 |
| Replies | 7.4 | 7.2 |
| Pulls and attachments | 0.1 | 1.0 |

**Seed 7.** Half of its tail was the top key, a tenth of whose batches took 1.15 s. A proxy relied only on attestations within half the skew of its own
clock. Clocks that are 20 s off in opposite directions differ by more, so such a proxy ran a second round, and that round waits 1 s for any silent
replica. The reference is now the floodfills' median clock. That alone took seed 7 from 1,156 to 854 ms, and from 25.9 to 25.4 datagrams.

**The floor.** In `peak.toml`, direct lookups without any loss have a p99 of 676 ms, which is the bare round trip's. But 2.8% lose a cell, and a repair costs at least that
link's round trip. A p99 of 1.05 times the floor therefore needs redundant cells, while 24 datagrams need a quorum without any surplus. No variant meets both.

## `peak.toml`, each change alone

Seed 2. The bold row is kept. Those marked † were committed and [reverted](#seed-11).

| Variant | p99, ms | Datagrams | Bytes |
|---|---|---|---|
| Before | 766 | 25.4 | 6,440 |
| **The first late target is replaced, not only the second** | 756 | 25.5 | 6,452 |
| That, and its query is repeated | 753 | 25.6 | 6,465 |
| One surplus query instead of one per rule | 788 | 24.7 | 6,375 |
| No surplus query | 857 | 23.2 | 6,184 |
| Two per rule if two targets are unmeasured | 756 | 25.7 | 6,476 |
| No probes: a silent peer competes again when its probe would be due | 798 | 25.3 | 6,428 |
| Unmeasured peers rank 50 ms later | 764 | 25.3 | 6,427 |
| A client of a small crowd always asks two proxies † | 761 | 25.4 | 6,457 |
| A smaller share of a barely hot key is proxied † (measured with a similar formula) | 761 | 25.4 | 6,436 |
| Batch windows from 20 ms instead of 50 | 764 | 25.4 | 6,450 |
| Keys are hot from 400 lookups a second, so none is proxied | 750 | 25.4 | 6,366 |
| A link's estimate of the response time ignores outliers | 764 | 25.5 | 6,444 |
| That, and earlier reports of overdue responses | 761 | 25.9 | 6,462 |
| Backward cells are acknowledged on links over 140 ms; on all | 759; 759 | 26.4; 28.4 | 6,485; 6,585 |
| Cells are sent twice on links over 175 ms | 750 | 26.3 | 7,056 |

On top of the bold and † rows, duplicates on links over 185 ms gave 725 and 721 ms instead of 737 and 741, on seeds 1 and 3 (commit "Try sending every cell twice on a slow
link"). We left them out. They cost 6% of all bytes and half a datagram, the threshold is fitted to the scenario, and the gain rests on the simulator's independent losses.

## 60,000 routers

Most last relays have never asked a key's replicas, and most clients know a hot key only from the list. Seed 5. The changes were not measured alone here.

| Variant | p99, ms | Datagrams | Bytes |
|---|---|---|---|
| Before | 959 | 27.5 | 6,836 |
| The median clock, listed proxy counts in powers of 2 instead of 4, the smaller proxied share, outliers ignored | 888 | 27.4 | 6,804 |
| As in `f945a866`: also two proxies, early replacement and one padded query; outliers count | 885 | 26.8 | 6,935 |
| About that, with a timeout of 210 ms instead of 250 for unmeasured peers | 869 | 26.8 | 6,994 |
| As in `f945a866`, but outliers ignored and receipts after 400 ms instead of 300 | 879 | 26.5 | 6,860 |

Finer counts shortened the top key's median batch window from 178 to 89 ms. A query that is padded to a third of a datagram may get the record without a token (R13),
which halves pulls and attachments. The last row was not tested under faults, where later receipts delay the withdrawal of a tunnel.

## Stability comes first

| Variant | Gain | Failed lookups on 1,000 hosts |
|---|---|---|
| Keys are hot from 400 a second | 16 ms in `peak.toml` | 6,711 at 290 µs a datagram on seed 4, ramp included; none with 250 |
| The shorter timeout for unmeasured peers (commit "Count jitter once in the timeout of an unmeasured peer") | 16 ms with 60,000 routers | In a sudden crowd, 24,835 to 28,591 in three variants with it, and 13,989 to 16,093 in three without. On another seed, 9,486 against 4,725. |

## A simpler fan-out

The proposal was to ask the fastest quorum plus one, replace each late target once, and delete the other rules. Only the replacement helped. Each row removes one rule.

| Rule | `hot-key-processor.toml`, seed 6: p99, ms; datagrams | `LookupOverloadTest`: found per second at 10x | Elsewhere |
|---|---|---|---|
| None removed | 2,863; 31.4 | 766 | A crash of a tenth of 250 hosts: p99 2,245 ms, 1 failure |
| The second surplus query; probes | | | `peak.toml`: 22 and 32 ms slower |
| Deferred pulls | 2,853; 30.9 | 654, and the test fails | |
| The end after 280 ms of silence | 2,863; 31.4. Seed 7, with the other changes: 2,525 against 2,206 | 746 | Crash: 2,404 ms |
| Every early end | 3,219; 33.2 | | Crash: 2,355 ms |
| No further query to a silent group | 3,021; 31.2 | 691 | |
| A retry's queries are not repeated | 2,892; 31.5 | 698 | [Needed after a crash](crash-at-full-load.md) |
| All other targets are asked when a rule may fail | 3,043; 31.0 | 744 | Crash: 1,922 ms, but 2 failures and a violation. Sudden crowd: 28,591 failures against 25,850. |
| A spare for a late attachment | 2,710; 30.3 | 766 | It replaces a stalling proxy, which this scenario lacks. |

No lookup of `hot-key-processor.toml` failed in any row. All rules stay, so the fan-out has not become smaller.

## Wrong guesses

- We took 729 ms for the p99 of release 0.1.0. It is that of its best seeds: see [below](#beside-release-010).
- We expected faster repair of backward cells to close the gap. Acknowledging all of them gains 7 ms for 3 datagrams.
- The first padded query always went to the first target, so every new relay asked the same replica for the record.

## Beside release 0.1.0

`peak.toml`. Seeds 1 to 3 were used for tuning. No lookup failed.

| Commit | p99 on seeds 1 to 5, ms | Mean | Mean p50 | Datagrams | Bytes |
|---|---|---|---|---|---|
| `a3fc785` | 729, 756, 754, 729, 741 | 742 | 482 | 32.6 | 7,252 |
| `f945a866` | 741, 752, 741, 750, 748 | 746 | 465 | 25.7 | 6,537 |
| **`7ee167a4`**, without the † rows | 751, 758, 744, 779, 754 | 757 | 466 | 25.7 | 6,532 |

The target of a p99 that is no worse is **missed**, by 15 ms on average.

## Seed 11

This seed was meant to confirm the result, and failed twice. Counts include the ramp, and most runs were stopped early.

| 60,000 routers at 230 µs a datagram | Failed lookups |
|---|---|
| `a6b0eaa7`, before these changes | 0 |
| `f945a866` | 1,524 within 15 s of full load |
| That, with listed proxy counts in powers of 4 | 127 |
| That commit, with keys hot from 200 a second instead of 250 | 0 |
| **That commit without the † rows** | 0 |

Both † changes add load for keys just above the threshold, so we reverted them. The lower threshold was not measured further.

| 20,000 routers at 290 µs | Failed lookups |
|---|---|
| `a6b0eaa7`, `87af8316`, `fb54c71a`, `511eb923` | 0 |
| `b628d9e2` | 72, and then no more |
| `95d706b1` and every later commit that we ran, with or without the changes to the fan-out | Thousands, lasting; 5,718 on `7ee167a4` |

That failure is **open**. The first failed calls belong to a few hosts, and to the key of rank 8. `b628d9e2` changes only a floodfill's start, so this seed may be at a tipping
point that timing decides. But the failures last only from `95d706b1` on, and neither it nor `89836a4c` before it was reverted alone.
