# Bug 271: a service's first publish fails behind a delay of 5 s (open)

**Found by** the model that listed weakened tests (1180): `SlowPathTest` accepts this failure.

**Cause.** A service has tunnels of its own (R12), and none before its first publish. A build and a store take [two round trips](../slow-paths.md), which cannot fit into the 10 s of a call.
The next publish is saved.

**Attempt.** Only a tunnel that is built before the service exists can help. We measured that bound by letting a cancelled lookup build the service's tunnel 20 s before the first publish, in one simulation per delay.

| Added uplink delay | Without a lookup, as in the test | The same with the tunnel | With the lookup that every user's call has | The same with the tunnel |
|---|---|---|---|---|
| 2.5 s | 5.8 s | 3.2 s | 9.0 s | 6.2 s |
| 3.0 s | 7.1 s | 3.5 s | `UNAVAILABLE` | 7.3 s |
| 4.0 s | 8.8 s | 4.5 s | `UNAVAILABLE` | 9.1 s |
| 5.0 s | `UNAVAILABLE` | 5.6 s | `UNAVAILABLE` | `UNAVAILABLE` |

**Why it stays.** A spare tunnel would pass the test, but at 5 s it would help no user: the lookup and the store are still two round trips, and without the lookup a private service could become public.
It would raise the users' limit from about 3 s to about 4 s, for a standing tunnel on every slow router. The documents gave 4 s as the present limit, and are corrected.

**Test.** `SlowPathTest.firstPublishIsSavedBehindADelayOfFiveSeconds`, expected to fail.
