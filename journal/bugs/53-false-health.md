# Bug 53: a router was healthy while its service was dead, its disk stalled or it refused stores

**Found by** the model testers who reproduced the known limits, on router processes.

**How it showed.** Health stayed 200 after a registered delegation or entry point had expired, with a retired standby, and during a 40 s
fsync. The end of a delegation caused a burst of publishes.

**Cause.** Health counted only outdated lists of readers, and only writes that had ended. The republish interval shrank with the lifetime
that the delegation had left.

**Fix.** Every registration whose last result is `REJECTED`, and a commit that has run for 5 s, is a problem. A record is not renewed
in the last 5 s of its delegation, and an expired delegation is retried only every 24 s. A first attempt, a minimum interval of about 1 s,
only lowered the publishes of `DelegationExpiryTest` from 11 to 8.

**Refused stores.** A restarted floodfill was healthy once it had caught up, but refused stores until its poll 4.5 s after the first. Health and
`StoreHandler` now share one condition, so a listed floodfill is unhealthy whenever it refuses stores for want of a poll.

**Failing calls.** Health and the console stayed green while a fifth of the lookups ended `BUSY`. `CallFailureMonitor` now reports lookups or
publishes of which a tenth fail in 3 windows of 10 s in a row.

**Tests.** `CallFailureMonitorTest`, `ServiceRegistryTest.registrationThatCannotBePublishedIsAProblemUntilItIsRemoved`, `SqliteDatabaseTest.reportsStalledCommit`,
`DelegationExpiryTest` and `RestartHealthTest`.

**Cost.** One dead registration makes the whole router unhealthy until it is renewed or unregistered. A restarted floodfill is healthy
only after that second poll.
