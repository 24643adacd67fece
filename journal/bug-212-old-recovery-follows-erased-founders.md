# Bug 212: an old recovery made routers follow erased founders

**Found by** the model tester `check-members`, in the fix of [bug 19](bug-19-erased-founders.md). The network file still had an earlier recovery, and 5 volunteers had joined since. The 3 founders lost their disks behind a partition.
A reader with the table of 8 followed them, and 72 of 96 lookups of live records were a confirmed `NOT_FOUND`.

**Cause.** Any recovery in the file kept a founder from voting *only founders*, even one that declared none of the reader's later members lost.

**Fix.** The vote states the recovery's time (`GrowthMemory.RECOVERED`). A router ignores it if the later members that were established after that time would make a split. A recovery that names a later member as a survivor
does not explain a roster of founders, so the vote is then *only founders*.

**Test.** `RosterBackupTest.routerDoesNotFollowErasedFoundersWhoseRecoveryPrecedesTheLaterMembers`.

**Cost.** A vote flag, and 8 bytes in those votes.
