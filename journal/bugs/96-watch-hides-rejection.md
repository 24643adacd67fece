# Bug 96: A watch that has reported an outage never reports that its client was removed

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/overlay.md: a watch delivers each change, and any lookup of the same identity updates it.

**Steps on real processes.**

1. Start 4 floodfills and 5 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`. Register a service for two clients,
   and open `GET /v1/watches/ADDRESS.CLIENT_KEY` on another router.
2. Drop the reader's UDP traffic until the watch delivers `UNAVAILABLE`.
3. Remove that client from the list, and restore the traffic.

**Result.** In 2 of 2 runs the last line stayed `UNAVAILABLE` for the 80 s after a lookup of the same identity was `REJECTED`. It names
an outage, although the router is healthy.

**Control.** Without the outage, the watch delivers `FOUND` and `REJECTED`.

**Cause.** `WatchState.acceptResult` takes every `Failure` after another for no change, although `Rejected` is an answer of the
replicas and `Unavailable` is none.

**Test.** `WatchRejectionTest.deliversRejectionAfterAnOutage`.

**Fix.** A change to or from `Rejected` is delivered.

**Cost.** None.
