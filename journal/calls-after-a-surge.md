# Lookups that fail as a surge ends

## Problem

On `a6b0eaa7`, 13 of 12,000 `UPLINK_SURGE` seeds failed a lookup inside the precondition, which is 0.7 of 10,000 random seeds. We traced 18 such seeds.
In 13 the call began 1 to 3 s after the surge, while every identity's backlog still filled the relays. In the other 5 it waited in its identity's queue during the surge.

Our first guess was the window. It was wrong: most of the time went into attempts that were lost or wasted.

| Observation in the 7 s before a failure | Cause |
|---|---|
| 3 to 8% of the attempts got no complete response | A relay without slack skipped a retransmission and marked the cell as retransmitted, so a later gap repaired nothing. Nothing revealed the loss of a last fragment. |
| A lost attempt took 3 to 5 s | The fan-out timeout was 1.5 times the tunnel's round trip, which queues had inflated. |
| Up to 40% of the responses were insufficient | On short links that timeout was 600 ms, which ended the fan-out after the record had been pulled. The retries then asked for several copies. |
| A new call waited for up to 7 s | A retry restarted its call's wait, so the queue stayed first-in, first-out for calls near their deadline. |

## Method

Failures are too rare to compare variants. A patched router reported each slow success as `BUSY`, and **harsh** seeds had 2% loss in two of three cases, records of up to
4,096 bytes, slow links, and 10 or 30 times the load. Runs of nearly equal code differ by about a third in failing seeds. The excused failures are steadier.

## The window

1,000 seeds, with a limit of 6 s.

| Variant | Failing seeds | Excused failures |
|---|---|---|
| Unchanged | 9 | 122,558 |
| A relay's refusal shrinks the window only if no other tunnel works | 13 | 137,099 |
| **Newest first by the oldest call's age** | 11 | 115,851 |
| Calls older than 2.5 s leave 2 permits free | 7 | 127,114 |
| A refused attempt releases its permit | 13 | 122,456 |

## Wasted attempts

1,200 seeds, with a limit of 5 s. Each row is one change alone.

| Variant | Failing seeds | Excused failures |
|---|---|---|
| Unchanged | 25 | 200,112 |
| **A skipped retransmission stays possible** | 24 | 198,785 |
| **One copy under congestion** | 23 | 195,173 |
| **A fan-out timeout of at least 1.2 s under congestion** | 22 | 178,877 |
| **No attempt whose response would be late** | 26 | 199,610; `slow-uplink.toml` gains 5% of goodput |
| Relays queue 400 instead of 200 ms | 32 | 239,525 |

Harsh seeds, with a limit of 8 s. Each row adds to the previous one.

| Variant | Seeds | Failing, per 6,000 |
|---|---|---|
| Unchanged | 1,500 | 64 |
| The four bold changes, and a probe after an incomplete response | 6,000 | 42 |
| Newest first from an age of 4.65 s | 6,000 | 32 |
| A fan-out timeout of exactly 1.2 s under congestion; a repair counts after its entry was declared lost | 6,000 | 23 |
| A hedge when time runs out | 6,000 | 12 |

With 4.65 s the median success of `ProcessorOverloadTest` took 1,516 ms, so the age is the former wait of 2.5 s.
The probe's first version gained little on slow links, because its own echo made the origin discard the request before the repair arrived. A unit test showed that.

## A hedge under congestion

O1 allowed no hedge at any sign of congestion. On slow links that leaves three sequential attempts, each of which a relay refuses or loses with a probability near 0.4,
so no tuning of the rest reaches one failure in 10,000 seeds. A lookup may now send one hedge per round trip if all of these hold:

- It has used half of its time, so it is one of few.
- It is among its identity's latest 8 calls. In a lasting surge no such call is that old, so the backlog sends none.
- Its router has no pressure, and the identity's budget has a token, with a burst of 8.

On 250 hosts at 310 µs a datagram, 15 lookups failed without it and 17 with it, at 27.0 and 27.1 datagrams per lookup.
A sudden crowd on 1,000 hosts failed 17,548 lookups without it, 21,455 with a version that needed no congestion, and 15,879 with this one, in one run each.
That scenario got worse overall: 11,465 on `a6b0eaa7`, 13,943 on `064530b4`, and 20,273 on `22e01853`. The last failure began 6 to 8 s after the crowd in all of them.
Beginning after a third of the time was no better (7 against 4 of 1,500 seeds).

## Slow uplinks

`slow-uplink.toml` has violations at its first step, to twice the load. A third of the relays then queue 0.3 to 1 s, and take 2 to 5 s to notice.
The estimator then decreased twice for one queue, for example to 25 KB/s on a link of 64, and stayed there for over 10 s.

Failed lookups up to the end of that step, summed over 7 seeds, and in an eighth whose network cannot carry the load:

| Variant | 7 seeds | The eighth |
|---|---|---|
| Unchanged, on two commits | 72; 341 | 287; 455 |
| (a) Return to 85% of the link's rate after the drain | 214 | 381 |
| (b) Decrease after two windows instead of three | 54 | 294 |
| (c) Ignore samples for 750 ms after a decrease | 132 | 421 |
| (a) to (c), on the same two commits | 52; 46 | 154; 177 |
| Those, and 2 requests per tunnel instead of 8 | 15 | 200 |

We kept (a), (b) for a growing queue only, and the cause of (c): the first window after a decrease is only a baseline. That form failed 197 and 286, and with 2 requests per tunnel (`6df5e1cd`) 65 and 101.
We reverted the latter: it raises the key agreements per lookup of `peak.toml` from 6.5 to 8.1, which we had not looked at. The estimator was tuned and measured on these same seeds. Their sums are noisy, and the step still has violations.

## Result

12,000 unseen `UPLINK_SURGE` seeds from 8,150,000 on, together with the changes to publishes: 1 fails, against 18 on `a6b0eaa7`.
