# Bug 251: founders that were restored to a time between two growths formed a second network (partly fixed)

**Found by** a model tester, from reading, and confirmed in a simulation. It has not been shown on router processes.

**Steps.** 3 founders gain a volunteer, and their disks are copied. The volunteer leaves, and 5 others join. The founders are restored, and keep a table of their own, even without a partition.

**Cause.** A founder restored a backup only if its roster had no later member.

**Fix.** A founder stores the time of its latest backup. An authentic one that is later, and from before the start, proves the restore. The founder restores it if the members that it lacks make a split.

**Test.** `RosterBackupTest.foundersThatAreRestoredToATimeBetweenTwoGrowthsReturnToTheNetwork`.

**Cost.** A row in `state.db`, written at each change of a founder's backup.

**Not covered.** Until a holder reaches them, the founders serve their table, as in [bug 19](19-erased-founders.md#behind-a-partition). It stays if they first admit a volunteer, or change their roster and restart.

`RosterBackupTest.foundersThatAreRestoredToATimeBetweenTwoGrowthsSaveNothingBehindAPartition` is expected to fail.
