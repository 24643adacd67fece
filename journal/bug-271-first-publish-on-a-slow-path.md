# Bug 271: a service's first publish fails behind a delay of 5 s (open)

**Found by** the model that listed weakened tests (I-80): `SlowPathTest` accepts this failure.

**Cause.** A service has tunnels of its own (R12), and none before its first publish. A build and a store take [two round trips](slow-paths.md), which cannot fit into the 10 s of a call.
The next publish is saved.

**Why it stays.** Only a tunnel that is built before the service exists can help. We did not build that.

**Test.** `SlowPathTest.firstPublishIsSavedBehindADelayOfFiveSeconds`, expected to fail.
