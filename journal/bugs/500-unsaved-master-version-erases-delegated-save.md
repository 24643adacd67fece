# Bug 500: an unsaved version of the master key erased a later save of the delegated key

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes of 0e51d84e. It is a regression from the fix of [bug 400](400-unsaved-version-erases-master-save.md), with the keys exchanged.

**How it showed.** One publish of the master key failed, and reached 2 replicas. The delegated key saved a version 25 s later, while those were cut off. When they returned, the unsaved version replaced the save, and gave a confirmed `NOT_FOUND`
from its expiry, for 5 of 6 services.

**Cause.** The master key signed 32 versions above the delegation's clock, which is 79 s for a validity of 30 days, and 16 minutes for a year.

**Fix.** While the delegation outlasts the new record, the master key signs the clock's version, as a second delegated host does.

**Still open.** In the delegation's last lifetime the master key keeps the 32, because that is when bug 400 showed. Of two keys that cannot see each other's unsaved versions, only one can be ahead.

**Cost.** Before that, several failed publishes of the delegated key that run ahead of its clock can replace the master key's save, as in bug 400.

**Tests.** `ExpiredUnsavedVersionTest.unsavedVersionOfTheMasterKeyReplacesNoLaterDelegatedSave` fails without the fix. The test after it is expected to fail.
On router processes with the fix, the tester's scripts for this bug and for bug 400 found every save, in one run each.
