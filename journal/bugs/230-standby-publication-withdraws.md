# Bug 230: a waiting standby's `Publication.withdraw` hides the primary's record

**Found by** a model tester, on separate processes that embed routers, at 54e91ca0. The fix of bug 17 is incomplete.

**Promise.** A withdrawal on a [standby](../../docs/services.md#standby-hosts) that has not taken over is `REJECTED`. The page names only the command.

**Steps.** With default settings, open a `Publication` on one router, and one with `HostRole.STANDBY` on another, which reports `Standby`.
Call `withdraw()` on the second, as the example in [java-api.md](../../docs/java-api.md#publish) does before `close()`.

**Result.** In 2 of 2 runs the withdrawal was `Saved`, and lookups were a confirmed `NotFound` while the primary was healthy and its last result `Saved`.
That lasts until its next renewal: 35 s with a lifetime of 40 s, so up to 10 minutes by default. The same steps through `ServiceRegistry` gave `Rejected`, and the record stayed.

**Cause.** Only `ServiceRegistry.removeRegistration` knows whether a standby is active. `Publication.withdraw` ignores the role.

**Fix.** `ServicePublisher.withdraw` serves both. It is `Rejected` while the standby's last check has found another host's record, and otherwise signs nothing above such a record ([bug 181](181-blocked-standby-withdraws.md)).

**Cost.** A standby's publication withdraws nothing while its lookups fail. `Router.withdraw` still does.

**Test.** `StandbyWithdrawalTest.waitingStandbyPublicationDoesNotWithdrawTheRecordOfThePrimary`.
