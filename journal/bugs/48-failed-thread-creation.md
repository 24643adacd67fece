# Bug 48: one failed thread creation hung every later call

**Found by** a model tester. After the host refused threads for 1 s, 3 of 3 calls a minute later hung for 40 s.

**Cause.** Results were delivered by a `ForkJoinPool`, whose idle threads end. It starts a worker only when a task enters an empty queue, and
the failure left a task in the queue.

**Fix.** `CallbackPool` starts 8 workers and a timer with the router, and keeps them. If an additional thread is refused, the task is queued and the error does
not reach the event loop.

**Test.** `CallbackPoolTest`, with a thread factory that fails. The old pool had no such seam, so only the script shows the old failure.

**Cost.** An idle router keeps 9 more threads.
