# Bug 50: timed-out lookups queued without a bound

**Found by** a model tester. 4,000 concurrent lookups with a timeout of 10 ms ended a router with `OutOfMemoryError`.

**Cause.** A cancelled call left the limit on calls while its start was still in the event loop's queue, and queued a second task. The loop then started
the whole lookup, only to cancel it.

**Fix.** A call holds one of 16,384 permits until the loop takes it. The loop skips a cancelled lookup or sample, and no cancellation is queued for one that has not started.
A publish still runs if its caller has stopped waiting. Opening and closing watches also queues tasks outside the limit; that belongs to bug 52.

**Test.** `CallDispatcherTest.cancelledCallsAreBoundedInTheLoopQueueAndNeverStart`.

**Cost.** While 16,384 calls wait for the loop, cancelled ones included, further calls are `BUSY`.
