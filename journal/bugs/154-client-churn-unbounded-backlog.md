# Bug 154: Short-lived clients queue tasks without a bound

Found by a model tester at commit 60298f87. It is a variant of bug 50. Commit 0f8ccf8b also ends with `OutOfMemoryError`.

**Promise.** docs/architecture.md: all queues are bounded. docs/java-api.md: a router has up to 256 open clients, and every lookup ends within 10 s.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, and a Java application with `-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1`, all on 3 cores.
2. In each of 200 threads, repeat for 60 s: `createClient`, one lookup with a timeout of 1 ms, `close`.

**Result.** In 2 of 2 runs the application ended with `OutOfMemoryError`. In a run of 25 s, another client's lookup took 12.2 s. It needs a loop that is slower
than its callers: with the default compiler, one run reached a heap of 177 MiB and lookups of 5.4 s, and did not fail.

**Control.** When each thread keeps its client, the heap stays at 37 MiB, and the slowest lookup takes 4.3 s.

**Cause.** `Client.open` and `Client.close` each queue a task with `CallDispatcher.runOnLoop`, outside the limit on calls, and `close` returns the client's permit
at once. The loop then creates each client, only to close it. From the code, `Publication.close` queues its task in the same way.

**Test.** `ClientBacklogTest.closedClientsAreBoundedInTheLoopQueue`.

**Fix.** While 4,096 such tasks wait, `createClient` and `publish` throw `IllegalStateException` with that cause. The same steps then end with a heap of 30 MiB,
and the other client's slowest lookup takes 0.2 s; the threads that are refused stop.

**Cost.** An application that opens clients faster than the router closes them gets that exception.
