# Bug 211: a lost floodfill stops the network after the recovery is taken out of the file

**Found by** a model tester, on unchanged router processes of `e974ae81`, in the fixes of [bug 19](19-erased-founders.md) and [bug 145](145-recovery-undone-by-backup.md).

**Promise.** After a [recovery](../../docs/operations.md#recover-from-losing-half-of-the-floodfills) the network serves again, and a lost floodfill may return.

**Steps.**

1. Let 3 founders gain 5 volunteers. Stop a relay, kill the volunteers, and declare a recovery with the founders as survivors.
2. When publishes are saved again, take the recovery out of every network file, and restart the running routers.
3. Start the stopped relay, and 80 s later one lost floodfill.

In 2 of 2 runs the relay got no table. After the floodfill had started, the founders had the table of 8 again, and no call succeeded at the end of the 170 s that were observed. With the recovery left in the files, both returned.

**Cause.** A recovery that removes the last later member never reaches `BackupIssuer.recordDeparture`, and `restoreBackup` keeps the obsolete time only in memory. Without the recovery in its file, a founder
therefore votes *only founders*, which the relay ignores, and restores the backup that the lost floodfill offers.

**Fix.** A founder whose stored roster loses its last later member by a recovery records that departure, which a founder with a replaced disk can learn. Every founder also stores the time of a recovery whose survivors
are all founders, since it may have no roster to remove them from. The backups up to that time are obsolete.

**Tests.** `PastRecoveryTest.lostFloodfillDoesNotStopTheFoundersAfterTheRecoveryIsTakenOutOfTheFile` and `stoppedRouterFollowsTheFoundersAfterTheRecoveryIsTakenOutOfTheFile`.
`RosterBackupTest` covers founders that are erased before the recovery or after it.

**Cost.** One row in a founder's `state.db`.
