# A sudden crowd is reported by its first 32 lookups

## Problem

In `sudden-crowd.toml`, 18,000 lookups a second go to a cold key. Each replica receives about 13,000 queries a second, and its kernel alone can take 8,700.
Commit 957d2c6a failed 28,183 of 246,490 lookups, and real machines [810 to 985](where-the-time-goes.md). Every second without the list leaves the replicas with about 3 s of
work, and their hosts can spare half of their time for it. So the time until the routers know the key decides everything.

A [notice](hot-key-list.md) came too late, and at the lowest level: a witness signed it at 250 lookups within a second, by when its own datagrams were
queued. Routers then learned it only from their next answer or poll.

## Design

A crowd does not arrive as a step, because tunnels differ by about 100 ms. A replica therefore sees some dozens of its queries while it still has time to
send. It reports those without knowing the rate, floodfills push the key at an assumed level, and a witness corrects the level later.

| After the crowd begins, in steps of 50 ms | Traced with counters in the simulator |
|---|---|
| 150 | The first replicas report. |
| 300 | Half of the 2,500 floodfills have the notice. |
| 450 | Half of the new lookups start at proxies; nearly all from 500 ms. |

## What each change gains

One simulator run each. The small variant has a shorter setup and crowd, and in its first row 1,200 floodfills.

| Change, cumulative | Failed | p99 of the crowd's first second; third; last, ms | Small variant: failed; p99 of its third second |
|---|---|---|---|
| Before | 28,183 | 10,027; 10,027; 6,619 | |
| Early reports and the push | 1 | 7,307; 5,865; 3,834 | 91; 7,635 |
| Large batches have the priority of upkeep, wait 2 s and announce that; no redundant proxy or early hedge above 64 proxies; notices go to 10 peers | **0** | 3,785; 2,916; 1,950 | 0; 2,720 |
| The same as committed, on seed 2 | **0** | 4,227; 3,310; 2,146 | |

The changes of the third row were not measured separately. Before them, the counters showed the push in time and the batches failing for seconds afterwards.
Replicas with a queue refuse an `ATTEST` for 200 lookups as readily as one lookup, and late attestations missed the timeout of 1 s. With a redundant proxy,
each got 280 queries a second, which overflowed its first batch. Each failure cost its clients a further attempt, and that saturated the whole network.

| Elsewhere | Before | After |
|---|---|---|
| `hot-key-step.toml`: p99, ms; datagrams per lookup | 3,723; 11.6 | 2,329; 9.6 |
| `hot-key-overload.toml`: failed; p99 | 0; 5,632 | 0; 5,243 |
| `CrowdOverloadTest`'s scenario: failed of 8,514 | 2,908 | 60 |
| `SuddenCrowdTest`'s, with unlimited processors: direct queries per lookup; p50; p99 | 4.65; 559; 1,743 | 2.25 to 2.34; 722; 1,920 |
| `surge-skewed.toml`, simulated, with other changes too; it raises no alarm: goodput at 20 times; failed publishes; those that are violations | 5,591; 6,269; 18 | 5,583; 5,972; 111 |

`SuddenCrowdTest` shows the cost: a crowd of 2,000 a second that the replicas could have served moves to 128 proxies at once.

## What stands in the way of 1.5 s

The same 24,000 lookups a second without a crowd have a p99 of 844 ms, so the machines allow it.
A proxied lookup adds a batch's wait and a round trip to the replicas: 408 and 151 ms at the median. The replicas' queues last until the fourth second, and
they lengthen the batch interval meanwhile. The wait falls only with fewer proxies, or with more than 300 attestations a second.

**Open: lying proxies at this size.** With a further 10% of the floodfills in the mode `mixed`, the small variant with seed 3 fails 16,773 of 125,964 lookups, with 6,396 violations.
All floodfills had the notice. After [bug 691's changes](bugs/691-late-proxies.md), a variant with a warmup of 4 s and the same seed fails 8,958 of 125,905, with 3,901 violations; at half the size it fails none, with or without them.

Counters show two steps. The key's closest group misses its quorum in most batches, so lookups need two proxies, and 38% of the results are unconfirmed. They take over 4 s, and 3,000 to 4,000 a second then fall back to the replicas, each of which
receives up to 2,300 queries a second and stays saturated. Refusing is not enough at that rate. Only a share of a large crowd should fall back, but proxies can inflate its size, and so would deny the fallback to a small one.

## What failed

| Attempt | Result |
|---|---|
| A proxy also reports an unlisted key for which it has 16 queries and no attestation after 300 ms | It comes a second after the replicas' report. On hosts too slow for that report, the p99 rose from 6,332 to 7,336 ms, and `CrowdOverloadTest`'s failures from 60 to 124. Proxies report only a jump of their own queries. |
| Half as many proxies above 64, to halve the batch interval | The p99 of the eighth second was 2,310 ms in the small variant, against 2,040 at full length. |
| One detector for both roles, with a window that grows by the whole lag | A ramp on stalling hosts raised an alarm in 3 of 3 runs. We suspected proxies that enter a key's range with 250 queries a second. With their own threshold and a bounded window, 1 of 3 did. |
| Assuming 8 ms of batch window per proxy for every crowd | Stalling proxies of a small crowd were hedged too late for `ProxiedLookupTest`. |

**Wrong guess.** We expected the push to be the whole fix. It removed the failures, and left the latency near the timeout.

## Limits of an attacker

32 lookups imitate a crowd, so requiring several signers would protect nothing. The rate limit bounds the cost instead: 2 pushes in 20 s are 11 datagrams per router and
poll interval, and the poll has 10. They are outside the floodfills' query budget, whose burst is smaller than one push. An attacker who uses up the limit restores the old spread of the list.

That is one reason why answers still name new hot keys. The other is a gradual ramp, which raises no alarm, and under which 60,000 routers [collapsed](hedges.md) with polls alone.

## Review

Two ways were found to list a key for one router alone, after which the route of a lookup identifies that router. Both need an observer of its link, who sees whom it polls. `HotKeyPushTest` reproduces them.

| Bug | Cause | Fix |
|---|---|---|
| 730 | A floodfill kept one secret per source. A poll with the router's source and another session key was answered with the router's secret, so the observer could forge all 5 voters' pushes. | One secret per source and session. A replay still changes nothing. |
| 731 | Any floodfill could send the voters a crowd's notice that expired before their copies arrived. 4 of 60 floodfills and 1 of 10 routers listed the key. | Each floodfill forwards a notice of its own, for one signature per crowd. |

A witness's notice cannot be signed again, so a hostile witness of the key keeps the second way, as before; the threat model now says so. Listing a key only after several random peers have
accepted it would close that too. We did not build it, because it adds a round trip to a push that takes 450 ms. The rate limit has a similar boundary, but the attacker must begin 20 s before it, and
the router changes its voters within 25 s (not tested).

On loopback sockets, 160 routers took a step from 200 to 1,600 lookups a second, 90% of them for one key. All 80 floodfills accepted one report, and none of 14,552 lookups failed.
The cores were shared, so its latencies mean nothing.

## Thresholds of detection and pushes

A replica that gets 32 first attempts for a key within 32 ms, or a proxy that gets 128 within 128 ms, signs a notice of level 8. Timer lag extends these
windows up to 4 times. The count must exceed what the key's busiest second of the last 30 explains, also after a stall. Any floodfill may sign it.

A floodfill accepts one such notice in 20 s, with a burst of 3, if it lists the key for at most 32 proxies and has had no crowd for it within 30 s. It lists
the key at level 6 for 30 s, sends a notice of its own to 10 floodfills, and **pushes** the entry to its last 512 pollers of 30 s. After 4 s, or 15 s under
pressure, a witness replaces the level by the measured one, which is pushed too if it is at least 2 lower.

## Crowds in the simulator

In the [simulator](../docs/simulator.md), with stand-in cryptography, one run each. No lookup failed unless stated.

| Scenario | Result |
|---|---|
| `sudden-crowd.toml` | 18,000 lookups a second of a cold key on one-core hosts. With seed 2 the p99 is 4.2 s in the first second, 3.3 s in the third and 2.1 s in the tenth, which **misses** 1.5 s. |
| A crowd of 5 s, with a further 10% of the floodfills in the mode `mixed` | **7%** of the lookups fail. |
| `hot-key-step.toml` | One step from 20 to 13,000 a second on floodfills with 128 KB/s. The p99 is 2.8 s at first, and 2.0 s from the third second. |
| `hot-key-capacity.toml`, in release 0.1.0 | One key rises to 20,000 a second within 10 s: p50 1.2 s, p99 1.8 s. That is 31 times what its replicas answer without proxies. |
| `hot-key.toml`, in release 0.1.0 | A crowd of 2,000 a second has a p99 of 1.3 to 1.4 s, also through a rotation or the crash of 2 replicas. With a fifth of the floodfills lying or stalling it is 1.6 s, and 5.5 s on a seed whose target has several lying replicas. |

## Rules of a crowd's notice

A replica or a proxy that sees a burst of first attempts for one key signs a notice of level 8 (`CrowdDetector`). Any floodfill may sign one, so a floodfill accepts only
one in 20 s, with a burst of 3. It lists the key for 30 s, passes on a notice of its own, and **pushes** the entry to its recent pollers. A witness later replaces the level
by the measured one.

The journal has the [simulated crowds](sudden-crowds.md#crowds-in-the-simulator). A sudden crowd of 18,000 lookups a second misses the p99 of 1.5 s there.

## Why some seeds are far worse

`sudden-crowd.toml` had a p99 of 6 s with seed 315. Its median lookup of the key waited 1,221 ms for attestations. Temporary counters, in a run with the second variant below, showed why:

- About 7,200 lookups go to the replicas before the push arrives. Half of those replicas then lag by 500 to 1,000 ms, and recover only after 4 to 5 s.
- Every proxy is then late, so last relays ask their spares, the last of which came from 4 times the range. Those further proxies sent up to 350 small batches a second. They were about half of all batches and served 4% of the queries,
  and replicas signed up to 600 attestations a second instead of 300.

Above 64 proxies, both spares now come from the range. Refusals still widen it. One run per cell; the variants on seed 315 ran for 9 s instead of 11, so compare their single seconds.

| Seed | Variant | Failed lookups | Violations | The crowd's fourth second: p50; p99, ms | Its first: p99 |
|---|---|---|---|---|---|
| 315 | `5ce5325f` | 9 | 3 | 3,113; 5,964 | 6,750 |
| | Large crowds use the late order from 5 s, and fall back from 6.5 s | 1 | 1 | 2,916; 5,112 | 6,455 |
| | **Spares from the range,** in a first form | 0 | 1 | 2,359; 4,391 | 5,702 |
| | Both | 2 | 2 | 2,261; 4,424 | 5,636 |
| 316, not used for tuning | `5ce5325f` | 4,876 | 1,843 | 5,964; failed | failed |
| | **Spares from the range, and the fix of [bug 900](bugs/900-captured-late-proxies.md)** | 898 | 366 | 5,112; 8,782 | 9,437 |
| | That, and the late order from 5 s | 792 | 259 | 5,014; 8,651 | 9,372 |

The later times add little, and leave a lookup less time behind hostile proxies, so they were not kept. `hot-key-step.toml`, whose thin proxies we expected to need the wider spare, has a p99 of 2,322 ms instead of 2,333.

**The targets of no failure and 1.5 s stay missed, and seed 316 is the worst known.** One of its closest group is silent, 14% of its results are unconfirmed, and floodfills refused 167,000 queries.
That looks like the case of the lying proxies above, but was not traced further. On seed 315 the first 400 ms of direct lookups decide the next 5 s: a slow host is about 85% busy without the key (calculated), so it works off a backlog slowly.
About 30% of the proxied lookups also made a second attempt after the replicas had recovered. We did not find out why; it is the next thing to trace.
