# Bug 145: the founders' backups undid a recovery

**Found by** a model tester, in the fixes of [bug 19](19-erased-founders.md) and [bug 20](20-sides-never-merge.md). A network had grown to 7 floodfills, and only its 3 founders survived. After the recovery was declared,
the table of 7 returned.

**Cause.** The recovery removed the later members before the founder had looked at its roster, so it took their absence for a lost disk, and restored the backup that the other founders held.

**Fix.** A backup is obsolete if the recovery removes all of its later members, and any other is restored without the lost ones.

The tester also suspected that taking the recovery out of the file would undo it, because the reduced roster was not saved until its next change. It is now saved at the start.

**Tests.** `RosterBackupTest.recoveryWithOnlyFoundersIsNotUndoneByTheirBackups`, `ShrinkingTableTest.recoveryWhoseSurvivorsAreAllFoundersRestoresService` and `SplitTest.survivorsKeepTheirTableWhenTheRecoveryIsTakenOutOfTheFile`.

**Cost.** None measured.
