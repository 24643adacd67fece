# Bug 52: the lookups of watches had no router-wide limit, and exhausted the heap

**Found by** a model tester, through the Java API with a heap of 256 MiB.

**How it showed.** 200 clients with 1,000 watches each ended with `OutOfMemoryError`.

**Cause.** A watch's lookup, of about 3 KB, bypassed the limit on calls. Opening and closing watches also queued two tasks each for the
loop, without a bound.

**Fix.** A router's watches share 8,192 permits. A lookup without one is `Busy`, and is retried. The permits are apart from the limit on
calls, which one identity's watches would otherwise use up. One task takes all of a client's changes of watches, and an idle watch has
fewer and smaller objects.

**Test.** `WatchTableTest.watchBeyondTheLimitOfAllIdentitiesIsBusyAndRetries`, `ClientTest` of the router module.

**Cost.** Of more than 8,192 watches that are opened together, the rest get `Busy` first. A watch keeps its last record, so an application
with very many needs the heap for those.
