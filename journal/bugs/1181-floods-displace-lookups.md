# Bug 1181: floods take bandwidth from long bursts of lookups (open)

**Found by** the model that listed weakened tests.

**Cause.** Floods borrow between two bursts, and the next one finds their backlog. With bursts of 600 ms a second, lookups get 54% of the uplink, against 64% without floods.

**Attempt.** The deleted rule by which floods yielded for 2 s gives 62%. It [was measured](../bandwidth-classes.md) to fail 262 publishes for 104 in `hot-key-overload.toml`, and no fewer lookups, so we did not restore it.

**Tests.** `LoadControlTest.floodsDoNotDisplaceLongBurstsOfLookups` requires 95%, which that rule met, and is expected to fail.
`RelayOverloadTest.congestedRelaysRefuseBuildsBeforeLookups` restores the lost order of refusals, and passes: behind three congested relays 11 of 30 lookups succeeded, and no build.
