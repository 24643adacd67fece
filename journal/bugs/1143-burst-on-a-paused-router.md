# Bug 1143: a burst of lookups ended `BUSY` on a network that had capacity (partly fixed)

**Found by** `.ci/suites/lookup-burst`, whose bursts of 4,000 lookups had 1,298 and 1,166 `BUSY` results on a host with CPU steal. This is also 1186.

**How it showed.** A script stopped and continued each of the 18 processes at random, for a mean of 25 ms after a mean of 20 ms. One such burst had the signature of the
suite's failure:

| Burst on an idle router | `BUSY` | p10 | p50 | Median of the other identity |
|---|---|---|---|---|
| The suite | 1,298 | 3.9 s | 8.1 s | 520 ms |
| With pauses | 1,076 | 3.7 s | 8.1 s | 518 ms |

No relay or replica refused an attempt in it. Without pauses the same network served about 1,500 lookups a second.

**Cause.** The router's own congestion window, in three ways.

1. A window's attempts left together, so their responses arrived together. A cold JVM needs 0.4 to 0.7 ms for each. A batch of 300 and a pause looked like a standing queue,
   although the loop was idle for the rest of the round trip.
2. That one decrease suspended slow start for 4 s. The window stayed between 147 and 196 permits, which is 350 lookups a second.
3. Doubling from 8 permits took 6 round trips to reach 512, a third of the deadline.

The earlier suspicion, a first build through a stopped relay, costs a new router 1 to 2 s. It removes reserve, but the bursts on an idle router failed without it.

**Fix.** `PermitRateLimit` spreads a window of over 16 permits over its round trip. Pressure suspends slow start only on a router whose queue has stood for seconds.
Slow start quadruples while the backlog exceeds 10 windows. Refusals have the same effect as before.

**Tests.** `LookupBurstTest.burstIsFoundOnASlowProcessorJustAfterItsStart`, where 774 of 4,000 failed before, and five tests in `AttemptQueueTest`.

**Cost.** At 8 times the load of `ProcessorOverloadTest`, the median success takes about 1.4 s instead of 1.3, at the same goodput.

**What remains.** The burst needs about 2 s of the reader's loop, and its relays' bandwidth for 2.7 s. A reader that gets a fifth of a core has no capacity for it: in two such pairs of runs, which
had the variant that never suspends slow start, 1,154 and 1,159 lookups failed instead of 2,965 and 2,642. In the simulator, with 0.9 ms a record and all routers paused for half or
two thirds of the time, 5 of 8 bursts still have 54 to 553 failures, where 7 of 8 had 66 to 1,584. Without pauses none of 4 has any, where all had 238 to 615.

**Failed attempts.** Real processes shared their machine with other load, so those runs rank the variants only roughly.

| Variant | Result |
|---|---|
| Spreading alone, at 2 windows per shortest round trip | That rate exceeds what a slow reader handles, so the batches formed again. |
| No decrease unless the queue has stood for a whole round trip | Batches of over 1,000 blocked the loop for seconds, and the other identity's median doubled. |
| The rate counts every permit | A publish that waits for a later one takes and returns a permit every 100 ms. That used up the rate, and delayed real attempts: 1 publish failed in 16 runs of overlapping publishes. Only sent attempts count now. |
| Every response is a sample of the round trip | One that spanned a clock step of an hour, which counts as a suspend, held back that identity's attempts: 6 lookups failed in seed 3002476. Samples over 5 s are ignored. |
| Pressure never suspends slow start | The best for bursts, but `ProcessorOverloadTest`'s median rose to 1,655 ms, above its limit of 1,500. |

**Test of the remainder.** `LookupBurstTest.burstIsFoundOnAFifthOfACore` is expected to fail: 728 of 4,000 lookups do. The records' verification alone needs more processor time than the reader gets.
