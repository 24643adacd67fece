# Bug 49: eight blocked callbacks hung every call

**Found by** a model tester. While 8 observers slept, another client's lookup with a timeout of
500 ms took 30 s, and returned a record that had expired 8 s earlier.

**Cause.** Futures, timeouts and observers shared 8 threads, and the pool added threads only for `join`.

**Fix.** While more than 8 callbacks are unfinished, `CallbackPool` checks every 10 ms how many have run for that long, and allows two more threads for each.
A separate pool for observers was rejected, since a future's dependent stages can block in the same way.

**Test.** `CallDispatcherTest.blockedCallbacksDelayNoResultOrTimeout`.

**Cost.** Each blocked callback holds a thread. There is no upper limit, as before for `join`, because callbacks that wait for other results would deadlock at it.
Callbacks that each take under 10 ms add no thread, so thousands of them still delay results.
