# Bug 90: Frequent updates keep a standby from taking over, and the service lapses

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/services.md: a standby publishes before the live record expires, and the record never lapses.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`. Run a Java application behind a link
   with a round trip of 400 ms.
2. Publish a service from one embedded router, and close that router.
3. On another, call `publish` with `HostRole.STANDBY`, and then `update` every 333 ms without waiting for the results.
4. Look the service up until 40 s after the first record's expiry.

**Result.** In 2 of 2 runs the standby never published: 45 of 109 lookups were `NotFound`. In the first run, all 298 completed updates
were `Unavailable` ("the standby has neither found a live record nor saved its own yet") on a healthy network. A single overlap
suffices for that result: on loopback, 270 of 1,736 random, partly overlapping calls of standbys got it.

**Control.** With an update every 3 s, the standby took over, and 107 of 107 lookups were `Found`.

**Cause.** `Publisher.hostService` stops the previous `HostCoordinator`, whose `stop` cancels the check in progress and fails its call.
The new coordinator starts another check. Only the result or the failure of a check starts a takeover, so none happens while updates
are closer together than one lookup takes. From the code, `register` with the same key takes the same path.

**Test.** `FrequentUpdateTest.frequentlyUpdatedStandbyTakesOver`.

**Fix.** A standby's new coordinator keeps the takeover time and the first checks of those that it replaces. Whichever check ends publishes the latest record, and
its save completes the earlier calls.

**Cost.** Overlapping updates of a standby each keep their lookup.
