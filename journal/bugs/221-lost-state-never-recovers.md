# Bug 221: a network never recovers if all floodfills lose only `state.db`

**Found by** a model tester, on unchanged router processes of `54e91ca0`. It is a regression from `ec3dcd35`, the last fix of [bug 19](19-erased-founders.md#founders-that-keep-recordsdb).

**Promise.** A router without `state.db` [joins again from the seeds](../../docs/configuration.md#the-data-directory). Here every router runs and reaches every other, and every record is on its disks.

**Steps.**

1. Let 3 founders gain 4 volunteers.
2. Restart all 7 without `state.db`, and keep `records.db`.

In 2 of 2 runs no floodfill had a table, and no call succeeded, in the 300 s that were observed. If `records.db` is deleted too, the network recovers in about 90 s. `0f8ccf8b` recovers in about 60 s, and finds the records.

**Cause.** `LocalRoster.hasLostLaterMembers` makes the founders wait for a backup or for votes that are not *erased*. The backups were in the volunteers' `state.db`, and the volunteers get a table only from the founders.
Health advises a recovery only if the later floodfills are gone for good. [Bug 213](213-erased-majority-never-recovers.md) is a similar deadlock, but needs 1 or 2 intact volunteers.

**Fix.** A volunteer without a roster tells the founders so after each failed poll. They subtract such volunteers from the later members that could be the other side of a split.

**Tests.** `LostStateDatabaseTest.networkRecoversAfterAllFloodfillsLoseOnlyTheStateDatabase` and `OutdatedTableTest.networkRecoversIfAllFloodfillsLoseOnlyTheirStateDatabase`.

**Cost.** A new message. Nothing proves it, so liars can turn off the check of `records.db`, which `0f8ccf8b` does not have. Above 9 members the table's size is a lower bound, so the founders can start while more later members have rosters than they assume.
