# Bug 691: late lookups kept a captured key's seniors saturated (partly fixed)

## Problem

[On 500 machines](../where-the-time-goes.md#500-one-core-machines-b5e5a1d3), aged Sybils took a key of about 510 lookups a second. Three of its seniors were silent, so every read needed the other five, and
the host of one had been only 2% idle before. Six hosts of that region's seniors dropped datagrams, two of them of silent ones, so what arrived saturated them, not what they sent.
The failures came in two waves, 40 s apart.

## Reproduction

The exact placement was not simulated. Two scenarios keep its silent seniors and its key's rate. A pause of a fourth senior stands for the full host: without it, the variants with five
live seniors and no general overload recovered within 15 s and failed at most 49 lookups. Temporary counters gave the queries per senior and the attempts by kind.

| Scenario | Keeps | Lacks |
|---|---|---|
| `captured-hot-key.toml` | All 448 ranks of proxies, and 4,000 identities | The other keys of the region |
| `captured-region.toml` | The lookups and publishes per floodfill | Half of the ranks. Its hosts are nearly full during the warmup too. |

## Causes

Three reactions to a late lookup added load to the replicas that had made it late.

| Reaction | Load | Change |
|---|---|---|
| From 3 s it drew its proxies from all ranks, and each refusal of a replica doubled the range. | Replicas can slow a proxy only to one batch a second, and received up to 700 queries of all kinds a second, where they allow 300 attestations. | Late lookups share 16 proxies, from an order that changes every minute. Only proxies' refusals widen the range. |
| Retries, or the end of refusals, looked like a [sudden crowd](../sudden-crowds.md). The detector does not see refused queries. | 128 proxies, whose large batches neither back off nor are refused | Only first attempts count, against the key's busiest second of the last 30. |
| From 4 s it asked 6 replicas to be its proxies. The limit of once in 30 s is per identity, and each of thousands asks less often than that. | 85 such queries a second, of about 6 datagrams each | A replica with a standing queue refuses. |

A key may be reported as a crowd again after 30 s, which fits the two waves; the real run has no counter that proves it.

## What each change gains

Failed lookups of about 25,000, one run per cell, on `captured-hot-key.toml` with a record lifetime of 66 s. These seeds were used for tuning.

| Variant | Seed 1 | Seed 2 |
|---|---|---|
| Before | 266 | 959 |
| Shared late proxies alone | 127 | 981, with a false crowd |
| The detector and the refusals' widening, with all ranks | | 744 |
| Both | 7 | 439 |
| **And loaded replicas refuse** | | **145** |
| And they keep refusing for 1 s; not kept | | 138 |
| And the fallback waits until 6 s once a proxy has attested; not kept | | 130; with both, 100 |
| No fallback at all, which breaks promise 1 among faulty proxies | | 7 |

As committed, with the changes switched off and on in one build:

| Scenario | Seed | Failed lookups | Failed publishes | Violations | p99, ms |
|---|---|---|---|---|---|
| `captured-hot-key.toml` | 5 | 224 to 8 | 0 | 0 | 9,052 to 6,041 |
| | 6 | 91 to 11 | 0 | 0 | 7,491 to 6,201 |
| `captured-region.toml` | 2 | 957 to 296 | 100 to 39 | 59 to 9 | 10,002 to 7,491 |
| | 5 | 48 to 9 | 2 to 0 | 2 to 2 | 5,529 to 4,612 |
| | 6 | **294 to 285** | 48 to 36 | 1 to 0 | 7,671 to 7,270 |
| `surge-skewed.toml` | 7 | 167,003 to 166,962 | 5,626 to 5,370 | 2 to 3 | 10,000 |
| `hot-key-overload.toml` | 7 | 85 to 72 | 1 to 2 | 0 | 9,011 to 8,978 |

`thin-uplinks.toml` and `unreliable-relays.toml` give identical results with seed 7. The switch of this table also covers [the change for dead witnesses](../hot-key-tail.md#dead-witnesses).

## The three suspects

| Switched off | Result |
|---|---|
| Pipelined attempts | 256 failures instead of 296 on `captured-region.toml` with seed 2, and 1 instead of 12 in a variant without the pause. They were under a tenth of the retries, and are kept. |
| The 5 probes that keep a captured key on its seniors | 17 failures instead of 12 in that variant, and a later recovery. **A wrong guess.** |
| Pushes | Identical where no crowd is reported, and the second cause above elsewhere |

## Cost

Sybils that are seniors, and were ground for both orders, can now own a key's first ranks and its late proxies, for one minute per 5 bits of further work (calculated). Its lookups then rest on the fallback, whose
capacity now ends at a standing queue. The choice of late proxies tells a last relay the client's minute.

## What remains

**The direct retries of the region's other keys.** A senior that usually gets 200 lookups a second gets about 1,000 while it is missing, because a weak read asks it through 4 tunnels (R6), and a failing lookup
more often. A host without the reserve to receive those stays saturated for 5 to 10 s: seed 6 above. Fewer attempts without a read would remove at most a sixth of that load (calculated), and were not tried.
`CapturedRegionTest.sybilsBesideSilentSeniorsFailNoLookup` is expected to fail.

**Two attempts in turn for every cold key behind the Sybils,** which leaves the p99 near 1,200 ms on real machines. A client could see the cluster in its table and send both at once. That was not built, because it doubles the queries to the witnesses.

**On real machines these changes did not suffice:** [the next run](../where-the-time-goes.md#500-one-core-machines-again) failed 10,834 lookups in 65 s, and shows two loads that these scenarios lack.

## The origin of those loads: a paced catch-up

The real run's counters, per host and 10 s, explain both.

1. 60 Sybils enlarge the table, and so its oldest third by 20. One promoted floodfill joined the hot key's seniors, beside 3 silent ones. Until it had caught up, the region had 4 ready seniors and no read.
2. Its lookups retried, and that host refused 1,000 to 1,460 queries a second. Its timers were 30 to 77 ms late on average.
3. Under such a queue [`FetchPacer`](../repair-pacing.md) allows one fetch in 300 ms, to protect lookups. After its first 10 s the host copied 30 to 64 claims a second, and refused for 70 s. Four other hosts that began a catch-up at the same time refused for 15 to 25 s.

The stores rose to 400 a second on the region's replicas over 40 s and fell after the gap had closed, while those replicas stored at most a third as many records. That fits the retries of the region's failed publishes. Most claims came
in the first 10 s, and are the catch-ups' copies. The earlier scenarios had a seventh of the services per floodfill or fewer, so their catch-ups were short.

**The fix:** a lookup's retry that reaches a replica which is not ready in one of its groups lets the next fetch start at once. First attempts do not, since they reach every successor whether or not a read needs it.
An attacker who sends retries gains nothing but a catch-up at the speed that it has without a queue.

`promoted-seniors.toml` has the real run's services and lookups per floodfill. Its seeds were selected by their placement, before any run of them. One run per cell:

| Seed; promoted seniors | Code | Failed lookups | Failed publishes | Violations | The last failed lookup began after |
|---|---|---|---|---|---|
| 7; one | `5ce5325f` | 886 | 52 | 0 | 14 s |
| | **The fix** | 323 | 28 | 0 | 8 s |
| | And that of [bug 900](900-captured-late-proxies.md) | 263 | 26 | 0 | |
| 14; two | `5ce5325f` | 6,507 | 527 | 2 | 35 s, at the end of the run |
| | **The fix** | 2,958 | 156 | 2 | 17 s |
| | The fix, and the Sybils join through the protocol | **0** | 6 | 1 | |

**A promotion alone does not reproduce it.** With half the load per host, seed 1 failed only 10 lookups. With the full load, and Sybils that arrived before the warmup's backlog had ended, it failed 1,400 without the fix and 372 with it.

**What stands in the way.** An unpaced catch-up still takes 10 to 25 s, because each session has one fetch of 6 KB in flight. Several in flight were not built: the last row shows that real Sybils cannot cause this gap.
They are listed 60 s before they count, and promoted seniors catch up meanwhile; `aged = true` puts them into all tables at once. That row has `aged = false` and a probation of 10 s, and a p99 of 4 to 5 s for 8 s after the activation.
We kept the harsher event. A removal also promotes a senior, without notice and with a wait of 33 s, so a captured key beside 3 silent seniors can still lose its read for that long. Reading in the previous table would cover that, and needs a model first.

The fix has not run on real machines. `CapturedRegionTest` has no large catch-up, and still fails.
With both fixes and the [spares of large crowds](../sudden-crowds.md#why-some-seeds-are-far-worse), `thin-uplinks.toml`, `unreliable-relays.toml` and `surge-small.toml` have the failures and percentiles of `5ce5325f` on seed 401.
