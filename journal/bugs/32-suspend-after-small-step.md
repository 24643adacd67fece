# Bug 32: after a small clock step, a suspend of one machine failed its publishes

**Found by** a model tester, on router processes.

**How it showed.** A router's clock was stepped back by 3 s, and its machine was then suspended for 100 s. 36 of its 60 publishes were `UNAVAILABLE`:
"the network's time has advanced by 97 s".

**Cause.** `ClockVerifier.verifyTime` recognized a suspend of one machine only if the wall time had no earlier adjustment within the longest retention, however small.

**Fix.** A forward adjustment is a suspend of this machine if most peers have run throughout and their clocks have gained that time. It is then left out of the sum of
the adjustments, and the earlier sum stays. That also covers a floodfill that starts just behind its stored time, and an earlier step of any size.

Comparing the earlier sum with the skew was rejected without a trial: the same condition resets the sum, so steps within the skew would no longer add up.

**Test.** `ChangedTimeTest.suspendAfterASmallBackwardStepFailsNoPublish`.

**Cost.** None known.
