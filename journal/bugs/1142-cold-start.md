# Bug 1142: calls fail after a cold start under load (open)

**Found by** a model that ran `cold-start.toml` on 100 real machines: [lookups failed for 28 s](../cold-start.md). That was not run again.

**Cause.** Cold JVMs have under a third of their speed while every router joins and every service publishes.

**Attempts.** The scenario of `ColdStartTest`, which is expected to fail, in one run each. Times are from the restart.

| Variant | Violations | Failed lookups | Until | Failed publishes | Until |
|---|---|---|---|---|---|
| Unchanged | 680 | 986 | 12 s | 1,101 | 17 s |
| Publishes are not deferred | 1,101 | 1,561 | 16 s | 954 | 13 s |
| No second announcement of the write counter, which weakens the fix of bug 22 | 474 | 695 | 10 s | 1,027 | 25 s |
| A congested identity sends one attempt at a time for calls older than 2.5 s | 832 | 1,221 | 13 s | 1,052 | 13 s |
