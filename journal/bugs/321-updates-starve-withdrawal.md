# Bug 321: a delegated host's updates prevented its retirement

**Found by** a model tester, on router processes. The fix of [bug 234](234-withdrawal-hides-removal.md) caused it.

**How it showed.** A delegated host kept changing a private service's list. Behind a path of 400 ms, 3 of 3 withdrawals by the master key were `UNAVAILABLE`, and the key stayed valid.

**Cause.** The withdrawal's first version retires nothing, and was signed again above each newer record until the deadline.

**Fix.** That version is tried once. Above any record that a replica shows, the withdrawal signs the retiring version, with that record's restriction.

**Test.** `ContendedWithdrawalTest.withdrawalRetiresADelegationWhoseHostKeepsChangingItsList`.

**Cost.** A removal that follows the shown record at once can be hidden, as before the fix of bug 234.
