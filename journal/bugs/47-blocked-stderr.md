# Bug 47: one warning to a blocked stderr stopped the router

**Found by** a model tester, on a router whose terminal was suspended.

**How it showed.** Lookups and `/health` got no response, a registered service lapsed, and SIGTERM did not stop the process.

**Cause.** The event loop, the storage thread, the HTTP thread and the shutdown hook all wrote to the log themselves.

**Fix.** `AsyncLogger` passes every message of the router to the SLF4J backend on one thread. Its queue holds 1,024, and drops and counts the
oldest. A close waits up to 1 s for it. An asynchronous backend in the command was the alternative, but leaves embedded routers with the bug.

**Test.** `HostConditionsTest.blockedStderrDoesNotStopTheLoop`, `AsyncLoggerTest`.

**Cost.** The backend sees the log thread's name and the time of the write. A kill loses the queued messages. Netty's own warnings, which follow
only an unexpected exception, are still written directly.
