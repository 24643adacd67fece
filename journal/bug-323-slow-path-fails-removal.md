# Bug 323: behind a round trip of 3.3 s, the removal of a client is `UNAVAILABLE`

**Found by** a model tester, on router processes at 44da2e5c. The script fails in the same way at 54e91ca0, before the tie-breaker of [bug 38](bug-38-private-service-gains-readers.md).

**Promise.** Publishes [succeed](../docs/guarantees.md#availability) on a connected router. The stated exception is a first publish behind a path delay of 4 s or more.

**Steps.** Register a private service, and raise the router's round trip to 3.3 s. Register it twice with the same list, and then with a shorter one.

**Result.** The updates were `SAVED` in 6.4 to 6.7 s, and 4 of 4 removals were `UNAVAILABLE` after 9.3 s. Their retries were `SAVED` within 15 s. At 0f8ccf8b, 4 of 4 removals were `SAVED` in 6.7 s.

**Cause.** The host stops waiting for its lookup after 3 s. A change of readers then needs two stores, a conditional version and one with the margin, which no longer fit the timeout.

**Not fixed.** With one store, the removal could replace a narrower record that the host has missed, or be passed by a renewal. Waiting for the lookup would need the tie-breaker instead. No fix was built.

**Test.** `SlowRemovalTest` is expected to fail.
