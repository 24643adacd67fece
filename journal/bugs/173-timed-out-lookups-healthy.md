# Bug 173: a router is healthy while a quarter of its lookups fail, if their callers set a timeout

Found by a model tester, on unchanged router processes of ba61cae2. The fix of bug 53 does not cover it.

**Promise.** `/health` is 503 if a tenth of the lookups have failed in 3 windows of 10 s in a row (`docs/monitoring.md`).

**Steps.** In a network of 4 floodfills and 3 relays, limit a reader to 16 KB/s. Start 90 lookups of random keys per second for 50 s, with `?timeout=5s`.

**Result.** In 2 runs, 1,210 and 1,201 of 4,500 lookups were `UNAVAILABLE`, and the router was healthy in all 25 samples of each.
Without the timeout, 1,154 and 1,164 were `BUSY`, and it was unhealthy after 40 s.

**Cause.** `Client.lookup` leaves every lookup that its caller's timeout ends out of `CallFailureMonitor`, however long that timeout is, but counts the successes.
An overload makes calls wait until their deadline, so any timeout below 10 s hides it. By the code, calls that `CallDispatcher` or `WatchTable` refuse,
and publishes that `DurabilityGate` fails, are not counted either.

**Test.** `LookupTimeoutHealthTest`.

**Fix.** A lookup that reaches a timeout of 2 s or more counts as a failure. So does a lookup or publish that exceeds the limit on calls; both are in the metrics too.
A publish that `DurabilityGate` fails is not counted, because health names the failing disk itself.

**Cost.** None.
