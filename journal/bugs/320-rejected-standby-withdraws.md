# Bug 320: a standby whose first record was rejected withdrew the primary's record

**Found by** a model tester, on separate processes, as a gap in the fix of [bug 230](230-standby-publication-withdraws.md).

**How it showed.** A standby's `Publication` with an expired entry point was `Rejected`. Its `withdraw()` was `Saved`, and hid the primary's record in 2 of 2 runs.

**Cause.** `ServicePublisher` learned the role only from an accepted record.

**Fix.** The publication or registration passes its role with the withdrawal.

**Test.** `RejectedStandbyWithdrawalTest`.

**Cost.** None known.
