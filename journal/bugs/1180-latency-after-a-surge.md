# Bug 1180: a shared lookup gave up early, and lookups are slow after a surge (partly fixed)

**Found by** the model that listed weakened tests. [Bug 271](271-first-publish-on-a-slow-path.md) is the third of them.

**Shared lookups: fixed.** Calls that were deferred together shared the deadline of the first, so the last had 8.3 s for 9.3. After that timeout a second operation now serves the calls with time left, and
each gets the first failure at its own deadline unless it is answered. A failure with a last known record still ends them all, because that record may expire meanwhile.
The cost is one more operation per such group. `SharedLookupTest` requires 9.3 s again, and an answer in the last second.

**After a surge: open.** The surge's calls wait for up to 9.3 s (O3), and keep the replicas busy. From 3 to 10 s after 10 times the capacity, new lookups succeed with a p99 of 3.6 s, against 0.65 s.
The attempt of [bug 1179](1179-median-beyond-the-capacity.md), in which old calls yield, did not pass the test either:
`LookupOverloadTest.latencyIsUsualThreeSecondsAfterASurge`, expected to fail.
