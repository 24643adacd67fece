# Bug 280: a standby displaced a live primary whose entry points lasted 3 s

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** With `"expires_in": "3s"`, the standby published 4 times in 200 s beside a working primary.

**Cause.** The takeover came at least 2 s before the expiry, which overrode the rule that leaves a record to its host for half of its life. The primary renews after about 1.3 s.

**Fix.** The half applies last. A host renews at most once per second, so entry points of 2 s or less can still be displaced, as can records of a `service_lifetime` below 22 s (both calculated).

**Test.** `StandbyTakeoverTest.standbyDoesNotDisplaceAPrimaryWithShortLivedEntryPoints`.

**Cost.** For entry points under 4 s, a standby has less than 2 s for its takeover.
