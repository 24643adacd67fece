# Bug 231: a replaced standby whose entry points have expired withdraws the primary's record

**Found by** a model tester, on router processes at 54e91ca0. The fix of bug 181 is incomplete.

**Promise.** `service withdraw` on a [standby](../../docs/services.md#standby-hosts) that has found another host's record is `REJECTED`.

**Steps.** Register a standby whose entry point has an `expires_at`, and let it take over. After that time, register the primary. Wait for 3 checks of the standby,
whose status is `REJECTED` ("every entry point has expired"). Withdraw the service on the standby.

**Result.** In 2 of 2 runs the withdrawal was `SAVED`, and the primary's live service was a confirmed `NOT_FOUND`. Without the expiry, the withdrawal was `REJECTED` and the record stayed.

**Cause.** `HostCoordinator.deferToOtherHost` reports the signer's rejection in place of the other host's record. `Registration.handleResult` ends the active
state for one rejection only, `READERS_WIDENED`, so this standby stays active for any number of checks.

**Fix.** The registry also asks the coordinator whether its last check has found another host's record, whatever it has reported. No cost is known.

**Test.** `StandbyWithdrawalTest.replacedStandbyWithExpiredEntryPointsDoesNotWithdrawTheRecordOfThePrimary`.
