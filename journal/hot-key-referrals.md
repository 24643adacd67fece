# Referrals that steer hot keys

Every figure is from one simulator run with stand-in cryptography. Other work was merged between runs. This entry replaces the
policy of [batched attestation](batched-attestation.md); the proof itself is the same.

## The problem

A referral was one bit, and any `BUSY` counted as one. Clients forgot it every minute, always spread over 64 proxies, and
paid a round trip to pull each answer. On one-core machines cold keys went to proxies and kept an overload alive.

## The top keys of redwater.toml

The model has 20,000 routers, 2,500 floodfills and only the 6 most popular keys, at their full rates of 1,920 to 320 a second.
Keys rotate at 35 s, and aged Sybils take rank 2 at 60 s. Datagrams are those that the busiest floodfill received in its worst
second; the other keys would add about 150 (calculated).

| Code, key rate | Warmup | 10 to 15 s | Rotation | Sybils arrive | 15 to 20 s later | Rank 1: p50, p99 | Its lookups over 846 ms |
|---|---|---|---|---|---|---|---|
| Before, 200 | 874 | 398 | 603 | 1,785 | 1,659 | 991, 1,902 ms | 65% |
| `8d5ad4f`, 300 | 1,126 | 879 | 958 | 1,118 | 877 | 573, 882 ms | 1.7% |
| `c0cf575`, 300 | 1,037 | 762 | 750 | 1,006 | 668 | 589, 939 ms | 2.7% |
| `c0cf575`, 200 | 945 | 627 | 583 | 936 | 480 | 644, 1,022 ms | 6.8% |

846 ms is 1.25 times the floor. Fewer proxies bought that latency, and **raised** the peak outside the attack: the busiest
floodfill is now a proxy of one key and a replica of another. The warmup's peak is the crowd's first direct lookup, which
none of this removes.

`8d5ad4f` combines these changes, which were not measured separately: a signed proxy count and share; renewal by attestations;
a reply before the batch, so that the pull waits at the proxy; surplus replicas in a batch; no record for a client that holds
it; and the seniors' quorum through two proxies.

## Designs that were not built

| Option | Why not |
|---|---|
| Floodfills gossip hot keys and attach them to other answers | It alone would remove the first direct lookup. But one hostile group could name a cold key to one client and recognize its lookup of it, unless each hint carried 3 signatures. |
| Hot keys in membership polls | They come every 20 s, and the crowd has asked within 10. |
| The last relay learns | There are only twice as many clients as relays. |
| Padding the query instead of the pull | The same round trips, but no early sign of a silent proxy. |

## A step to 13,000 lookups a second

All floodfills have 128 KB/s. Failed lookups of 182,411 in 14 s:

| Change, cumulative | Failed |
|---|---|
| No surplus proxy in large crowds; no fallback after 3 refusals; a slowly falling rate estimate | 10,998 |
| A proxy and record per tunnel, not per key; pacing at 75% instead of 90% | 1,978 |
| Only a `BUSY` that names the key counts, among other changes | 9,907 |
| An omitted refusal keeps that mark if no replica answers; shedding by the last 200 ms (`17df8a5`) | 1,399 |
| Almost no fallback to the replicas (`c0cf575`) | 1,931 |

All final failures are in the first 6 s, and p99 is under 2 s after 12. Retries had overwritten the only route, so 80% of the
answers carried the record. The long warmup was not needed: floodfills relayed 2 to 8 KB/s on average.

An early version derived the interval from a count of proxies, weighted by their lookups, and started each proxy at 250 ms.
Replicas with 64 KB/s got 1,252 `ATTEST` a second, and 292 of 7,222 lookups failed. Starting at 1 s, with an interval from the
planned proxies and the backlog, gave 288 and none.

## A fifth of the floodfills hostile

Nearly all slow lookups start in a crowd's first 3 s, and have already lost 700 ms at the replicas. A stalling proxy now accepts
the query first, which is harder to detect than before. Lookups over 2 s, in a crowd of 8 s:

| Change | Lying | Stalling |
|---|---|---|
| None | 1,051 | 1,124 |
| One replica's referral allows a surplus proxy | 972 | 1,034 |
| And retries wait for 2 answers | 798 | 1,214 |
| Instead, a surplus proxy also after refusals alone | 714 | 669 |
| And retries fetch 2 answers but need 1 | 550 | 824 |
| And the second is abandoned when late (kept) | 516 | 734 |

**A wrong guess (`f37d95d`):** shedding with an authenticated referral instead of a `BUSY` datagram should have saved 250 ms. It
kept the uplinks full. Together with 2 answers per retry, the crowd's p99 rose from 2,748 to 2,976 ms, and other keys' from 835
to 1,281.

In a 20 s crowd with stalling, p99 was 2,939 ms at first. It was 2,290 once the last relay replaced a late proxy, and 2,052 with
shedding by the last 200 ms. **That still misses 2 s.**

## Warm keys in a surge

The surge of `hot-key.toml` with seed 6, where several keys of 100 to 700 lookups a second overload thin replicas:

| Change, cumulative | Failed lookups |
|---|---|
| Any `BUSY` may start a detour; shedding only above twice the limit | 6,511 in 35 s |
| Only `retry_after` 0 does, and `ATTEST` is not retransmitted after `BUSY` (`db51567`) | 398 in 26 s |
| Congested replicas refer at a quarter of the rate, and lengthen the interval (`8314b94`) | 52 |
| No surplus and later hedges after a long window (`9c4775c`) | 3 |

## Sybils and slow processors

On 300 real machines, lookups of a Sybil-owned hot key fell back to its seniors and kept them saturated. `c0cf575` almost
removes the fallback. We did not reproduce the lasting overload. On 100 simulated hosts at 210 µs a datagram, slowed 1.6 times for
the 5 s after Sybils took a key of 1,000 lookups a second:

| Change, cumulative | Failed lookups of all keys |
|---|---|
| None | 317 |
| At most one late direct attempt | 263 |
| A proxy planned for 25% of the key rate instead of 40% | 101 |

At 190 µs without the slowdown none failed. The price is that proxies alone can fail a lookup. And with a quarter of the
floodfills hostile, the p99.9 of all lookups went from about 7 s to the timeout of 9.3 s, without a failure. We suspect keys
that a majority of lying replicas declares hot, and did not trace it.

## A misleading run

With `republish_interval = "20s"`, 11,490 of 120,206 lookups of the target ended `NOT_FOUND`, and none was a violation: a record
then lives 22 s, and clocks are off by up to 5. With the same republishes and a lifetime of 110 s all were found.

## Rates and referrals

A replica answers at most 250 direct lookups of one key per second, or as many as fit into a quarter of its bandwidth. Above that **direct rate** it refers
the key's lookups to proxies. `KeyCapacity` has this rate, and those of attestations and proxies.

A replica treats `ATTEST` as it does `LOOKUP` (R7), and signs the answer. It refuses a [sender](../docs/protocol/exchange.md#senders) that is no floodfill. The reply's **interval** tells
the proxy how long to wait before it asks this replica again (`Attester`).

A key's rate includes the lookups that proxies report, each proxy's only up to the direct rate. From it `ReferralPolicy` derives the referral, which every answer and
attestation of that key carries. A referral names no proxy. A congested replica also **sheds** a key far above the direct rate, with a `BUSY` datagram that has the hot-key flag.
