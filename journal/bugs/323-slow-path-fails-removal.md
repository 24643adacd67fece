# Bug 323: behind a round trip of 3.3 s, the removal of a client is `UNAVAILABLE`

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). With new entry points, a removal still needs a lookup. The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes at 44da2e5c. The script fails in the same way at 54e91ca0, before the tie-breaker of [bug 38](38-private-service-gains-readers.md).

**Promise.** Publishes [succeed](../../docs/guarantees.md#availability) on a connected router. The stated exception is a first publish behind a path delay of 4 s or more.

**Steps.** Register a private service, and raise the router's round trip to 3.3 s. Register it twice with the same list, and then with a shorter one.

**Result.** The updates were `SAVED` in 6.4 to 6.7 s, and 4 of 4 removals were `UNAVAILABLE` after 9.3 s. Their retries were `SAVED` within 15 s. At 0f8ccf8b, 4 of 4 removals were `SAVED` in 6.7 s.

**Cause.** The host stops waiting for its lookup after 3 s. A change of readers then needs two stores, a conditional version and one with the margin, which no longer fit the timeout.

**Fix.** If three round trips do not fit, such a call no longer waits for the lookup that it would abandon. It signs the same two versions as before, 3 s earlier.

| Added uplink delay, one simulation each | 3 removals before | After |
|---|---|---|
| 2.3 s | `SAVED` in 8.8 s | The same |
| 2.7 s | 2 `UNAVAILABLE` | `SAVED` in 6.3 s |
| 3.0 s; 3.5 s; 4.0 s | `UNAVAILABLE` | `SAVED` in 7.2 s; 8.1 s; 9.2 s |
| 4.2 to 6.0 s | `UNAVAILABLE` | `UNAVAILABLE` |

On router processes behind a round trip of 3.3 s, 4 of 4 removals were `UNAVAILABLE` before the fix, and `SAVED` in 6.7 to 6.8 s after it.

**Cost.** At round trips of 2.8 to 3 s, the lookup could have answered. The change is now one [without a lookup](../../docs/services.md#what-a-host-cannot-know) there too.

**Still open.** Two stores do not fit above a round trip of about 4.5 s, while an update succeeds up to about 6 s. With one store, the removal could replace a narrower record that the host has missed,
or be passed by a renewal. The second version cannot be sent before the first is saved, for the first of these reasons.
A call that needs a new tunnel and a lookup has four round trips, which fit up to about 2.3 s ([bug 480](480-slow-removal-after-lapse.md)).

**Test.** `SlowRemovalTest`. Its case with a delay of 5 s is expected to fail.
