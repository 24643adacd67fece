# Faulty proxies and sudden crowds

Every figure is from one simulator run with stand-in cryptography. We traced each attempt of each lookup, each batch, and the
bytes per traffic class of each full uplink.

## Problem

Three cases broke promise 1: a step to 13,000 lookups a second (`hot-key-step.toml`), other keys beside a crowd that fills all
floodfills (`hot-key-overload.toml`), and a lookup whose proxies are all faulty. And a 20 s crowd missed a p99 of 2 s when a
fifth of the floodfills were hostile.

## Proxies overran their own uplinks

The first two cases shared a cause. Answers were paced at a fixed 75% of the bandwidth, on top of relaying, refusals and floods.
Queues reached 900 ms, last relays pulled late answers again, and the floodfill refused lookups of the keys that it holds. Now an
answer waits until the queue is under 20 ms.

| Change, cumulative | Violations in `hot-key-overload.toml`, seeds 1 to 3 | All failed lookups |
|---|---|---|
| None | 46, 38, 18 | 1,135, 1,962, 1,022 |
| Answers wait for an idle uplink | 4, 14, 4 | 447, 1,649, 717 |
| The fallback below, and refusals no longer end a lookup | 10, 26, 23 | 871, 2,145, 1,273 |
| The rest of this entry, and [paced attempts](processor-overload.md) instead of the retry budget (`7f8cf51`) | 0, 0, 0 | 28, 957, 707 |

In the third row, lookups of the hot key had used up their identity's retry budget, so one refusal by a relay left a lookup of
another key without a second attempt. Just before the pacer was merged, seed 1 still had 13 violations. The failures that remain
are of the hot key, which has 3 or more faulty replicas and so needs two answers for many lookups.

**Seed 6 is not fixed.** Seeds 4 and 5 have no violation either, but in seed 6 the hot key meets the precondition, and 751 of its
lookups violate promise 1, against 1,757 violations before. The uplinks that refuse work are 91% full, and in the worst 2 s most
batches fail. These variants differ by no more than we take for noise, and none was kept:

| Records fetched in a second round | Uplink queue at which an answer is sent | Other | Violations |
|---|---|---|---|
| 3 | 20, 45, 65 ms | | 172, 570, 693 |
| 1 | 45 ms | | 580 |
| 1 | 20, 45 ms | Rounds of 1.5 s, and one hedged pull instead of 4 | 440, 55 |

## A step to 13,000 lookups a second

| Change, cumulative | Failed |
|---|---|
| None | 1,445 |
| Answers wait for an idle uplink | 193 |
| The fallback; 5 spares when late; spares from all ranks while the proxy count is assumed | 2,942 |
| No second round after refusals; refusals let the queue drain | 120 |
| Without the extra spares, which we dropped | 147 |
| Proxies start in the order of their ranks; an overloaded closest group is not blamed; the record is assumed until known; the last relay responds after 4 refusals; the fallback delays no other attempt | 0 |

The changes within a row were not measured separately, and the last four rows ran for 8 or 9 s instead of 14.
We had guessed that clients spread too slowly, but spreading them
faster made it worse, because the replicas were the bottleneck. 384 proxies started within 500 ms and stayed in step. A replica
got up to 1,200 `ATTEST` a second for 448 batches: retransmissions, second rounds, and probes of a closest group that was only
busy. In the worst seconds two thirds of the batches failed, each with about 60 queries.

A proxy count in the `BUSY` datagram was not built, since nothing fails without it. A round timeout of 1.5 s lowered p99 from
4,236 to 3,997 ms, and was not kept because it delays every batch with a silent group.

## Faulty proxies

| Option | Verdict |
|---|---|
| One direct attempt, with a probability by the proxy count (before) | Proxies report the lookups, so they can inflate the count. Empty answers or refusals suppressed it. |
| One direct attempt, always | Not built. Each replica would get 7 in 8 of the lookups and each witness 3 in 4, which [kept seniors saturated](hot-key-referrals.md#sybils-and-slow-processors). |
| 3 of the closest act as proxies (chosen) | One is honest. Their admission and the lowest priority apply, and Sybils that own the group take the load. |

Late lookups also draw from all 448 ranks, so a large crowd can get past hostile first ranks. `ProxyFallbackTest` and
`ProxyRangeTest` show single lookups; no scenario can make only the proxies faulty, so a crowd in that state is unmeasured.

## A fifth of the floodfills hostile

Lookups over 2 s in a crowd's first 6 s. A crowd of 20 s allows 403.

| Change, cumulative | Lying | Stalling |
|---|---|---|
| Answers wait for an idle uplink | 536 | 512 |
| After a lie, 2 proxies must accept; and the step's next three rows | 487 | 510 |
| The last row of the step's table | 276 | 345 |
| A retry is 2 requests for one answer, not one for 2 | 234 | 99 |

The second request raises the step's p99 from 3,964 to 4,201 ms and its bytes by 13%, over 8 s.

The 9.3 s lookups that [the earlier entry](hot-key-referrals.md#sybils-and-slow-processors) left untraced had valid attestations,
but waited for a forger's claim from their direct attempt, which proxies omit. They now ask that replica alone, and the p99.9 of
all lookups fell from 9,305 to 4,322 ms.

With seed 12, the 20 s crowd has a p99 of 1,939 ms with stalling and **5,480 ms with lying**. There liars are so many of the
target's replicas that they win referral votes, and impose their interval of 1 s. Other keys on them had 4 s before the crowd.

## Processor overload

Aged Sybils take a key of 1,000 lookups a second, on 100 hosts at 230 µs a datagram. The target's p99 in ms:

| Code | First 5 s | 5 to 10 s | 10 to 15 s |
|---|---|---|---|
| Before the fallback (`0fc4a12`) | 3,831 | 2,560 | 1,869 |
| `7f8cf51` | 4,254 | 3,390 | 2,674 |
| No second round after a timeout, again | 3,501 | 2,221 | 1,360 |

We first blamed the second request and the wider range, and limiting the former gained nothing. The cause was a slip in the rule
for second rounds, which counted Sybils' refusals as replies. At 290 µs the three rows fail 0, 3 and 1 of 161,000 lookups,
without a violation.

## Refusing Sybils

One lookup of the Sybil matrix failed with 60 aged Sybils that reply `BUSY`. Their refusals ended its first request after two seniors had answered, so it took the key for saturated.
They ended the proxies' rounds in the same way, and each proxy delivered two attestations where a read needs five.

We had twice corrected the client for this symptom, first its guess and then its [fallback](replaced-tests.md#the-fallback-from-proxies), and neither reached the cause. A proxy now
uses its second round for the other seniors if only juniors have refused. Its cost in a crowd was not measured; there seniors usually refuse too.

That round has since been merged with the one after invalid replies: either is a round that ended early without a quorum, and without a sign of overload.
