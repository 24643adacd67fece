# Bug 170: a public relay stays unhealthy long after a partition from the other relays

Found by a model tester, on unchanged router processes of ba61cae2. The fix of bug 54 introduced it; 60298f87 stays healthy.

**Promise.** `/health` is 200 once lookups work (`docs/http-api.md`).

**Steps.**

1. Found a network of 4 floodfills and 4 relays.
2. Start a relay with `reachability = "public"`, and drop what the other relays send to it for 170 s. The floodfills reach it throughout.
3. End the partition.

**Result.** 2 of 2 relays reported "Floodfills get no answer from ..." after 130 and 153 s, and still did when the run ended, 872 s after the partition.
All their lookups were `FOUND`. A relay without the partition stayed healthy.

**Cause.** In a small network relays perform the dial-back, so two tests fail and set `ReachabilityMonitor.failingRepeatedly`. Only a dial-back from a
peer that is no recent destination clears it. The next test follows after 10 minutes, and an inconclusive one keeps `FIREWALLED` and the flag.
A passed ENDPOINT_CHECK does not clear it either.

**Test.** `ReachabilityRecoveryTest`.

**Fix.** A router that is configured as public repeats a failed dial-back every minute, and only the latest rounds count.

**Cost.** 3 orders a minute while it fails.
