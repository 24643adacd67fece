# Bug 97: Overlapping updates cause a lapse warning, although each is saved

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/java-api.md: the warning comes when 95% of the lifetime has passed "without a newer save".

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`. Run a Java application behind a link
   with a round trip of 400 ms.
2. Call `publish` with an observer, and wait for `Saved`.
3. Call `update` every 500 ms for 70 s, without waiting for the results.

**Result.** In 2 of 2 runs all updates were `Saved` (138 and 139), and the observer got a lapse warning with the first version's
expiry.

**Control.** With an update every 5 s there is no warning.

**Cause.** `Republisher.publishRecord` calls `handleSave` only if no later update has replaced the publication. Otherwise the warning
timer of an older version stays scheduled.

**Test.** `FrequentUpdateTest.savedUpdatesCauseNoLapseWarning`.

**Fix.** Every save moves the warning, also that of a replaced publication.

**Cost.** None known.
