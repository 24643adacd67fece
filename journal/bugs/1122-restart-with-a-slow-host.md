# Bug 1122: a restart under load does not recover beside a slow host (open)

**Found by** [restarts of 20 machines](../cold-start.md), of which 3 in 10 still failed lookups after 65 s. **Open.**

**How it shows.** The simulator reproduces it with the network of `ColdStartTest`, if one of its 5 hosts is 3 times as slow. The routers start again at 15 s, and the run ends at 80 s. One run each:

| Variant | Failed lookups | The other hosts' lookups fail until |
|---|---|---|
| No restart | 0 | |
| A restart, with a host that is 1.5 or 2 times as slow | 1,171; 1,858 | 32 s; 49 s |
| 3 times as slow | 2,889 | The end |
| The same, and services do not all publish at the start | 2,321 | 77 s |
| Attempt: a minimum window of 1 instead of 4 | 2,755 | The end |
| Attempt: a router under pressure admits one deferred publish in 10 minutes instead of one a minute | 2,889 | The end |

With 20 hosts, 3 of them twice as slow, the failures ended at 31, 34, 31 and 93 s.

**Cause.** Not established. The network has the capacity, so the overload sustains itself. It does so without the first publishes, and with smaller windows. The run has 13,273 `NOT_READY`
replies, and 1.96 `WRITE_COUNT` and 0.76 `RECONCILE` queries per success, which fits the earlier suspicion: catch-ups wait for the saturated host, and their queries keep it saturated.

**Test.** `SlowHostRestartTest`, which is expected to fail.
