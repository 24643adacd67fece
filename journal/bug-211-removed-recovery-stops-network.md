# Bug 211: taking a recovery out of the network file could stop the network

**Found by** the model tester `check-members`, in the fix of [bug 145](bug-145-recovery-undone-by-backup.md). 3 founders lost 5 volunteers, recovered, and later took `[recovery]` out of the file. A relay that had been stopped never got a table.
When one lost floodfill started, all founders restored its backup of the table of 8, and every call failed.

**Cause.** Only the network file told the founders why their roster had no later member. Without the recovery they looked as if they had lost their disks.

**Fix.** A founder whose stored roster loses its last later member by a recovery records that departure, which a founder with a replaced disk can learn. Every founder also stores the time of a recovery whose survivors
are all founders, since it may have no roster to remove them from. The backups up to that time are obsolete.

**Tests.** `RosterBackupTest.routerThatWasStoppedFollowsARecoveryThatWasTakenOutOfTheFile`, `lostFloodfillDoesNotUndoARecoveryThatWasTakenOutOfTheFile` and `founderThatIsErasedAfterARecoveryWasTakenOutOfTheFileLearnsOfIt`.

**Cost.** One row in a founder's `state.db`.
