# Bug 144: an obsolete backup stopped a founder whose disk had been replaced (partly fixed)

**Found by** a model tester, in the fix of [bug 19](19-erased-founders.md). A network was back to its 3 founders, and one of them got a new disk. A former volunteer then started and offered its old backup.
The founder restored it and never confirmed a table again, so that no publish was saved.

**Cause.** The time up to which backups are obsolete was only on the lost disk. After a restore, every vote for the founders' roster was taken for that of an erased founder.

**Fix.** Founders state in their votes that they have seen the last later member leave (`GrowthMemory`). An erased founder takes that over from a majority, so it survives any number of disks that are replaced in turn.
Such votes also count after a restore.

**Test.** `RosterBackupTest.foundersWhoseDisksWereReplacedInTurnRefuseAnObsoleteBackup`.

**Cost.** A vote flag.

**Not covered.** If most founders lose their disks together, none remembers. The backup then looks like that of a network whose later floodfills are behind a partition, and the operators must declare a recovery.

`RosterBackupTest.foundersThatLoseTheirDisksTogetherRefuseAnObsoleteBackup` is expected to fail. Its network had 9 floodfills. With 6, the founders can save again within 2 minutes.
