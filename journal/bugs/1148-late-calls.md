# Bug 1148: a call took over 10 s when its router's loop was stalled (partly fixed)

**Found by** `tools/promise-check` on a loaded host, with calls of up to 11.02 s.

**Cause.** Only a timer of the router's loop ended a call with the default timeout. In a [burst on a slow reader](1143-burst-on-a-paused-router.md), that loop was behind by over a second.

**Fix.** The timer outside the loop, which ends calls with a shorter timeout, now ends every call after 9.9 s at the latest. The result is `UNAVAILABLE` and names the timeout. A publish continues.

**Test.** `CallDispatcherTest.defaultTimeoutEndsACallThatTheLoopNeverEnds`. The loaded host was not measured again.

**Cost.** One timer per call. A result that the loop would have given between 9.9 and 10 s is lost.

**What remains.** While the whole process is stopped, by a signal, a garbage collection or its host, no thread can deliver a result, so no fix is possible there.

`CallDeadlineTest.lookupEndsInTimeAlthoughItsProcessIsPausedAtTheDeadline` is expected to fail.
