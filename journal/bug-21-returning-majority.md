# Bug 21: removed floodfills that returned as a majority denied live records

**Found by** the model tester `core`. 17 of 20 floodfills lost power, and the other 3 removed them and saved records. The 17 started behind a partition, confirmed their
old table to each other, and answered `NOT_FOUND` after it had healed.

**Cause.** The 3 that changed the table and the 17 that confirmed the old one had no member in common.

**Fix and cost.** Those of [bug 20](bug-20-sides-never-merge.md): the 3 remove no one, so there is only one table. Making floodfills yield to 3 fresh votes was not built, because 3 liars could then silence them.

**Test.** `SplitTest.majorityThatReturnsBehindAPartitionHasTheSurvivorsTable`. The script required the removal by the 3, and was replaced by one in which
the 17 save records before the partition heals. It finds them in 1,920 of 1,920 lookups.

**Still open.** A table can also shrink by many removals of under a third each. In a simulation, 15 of 20 floodfills that were removed in 4 stages restarted together behind a
partition, and confirmed tables of 14 and 10 to each other. They are a majority of those tables, and only the few that left last know of a newer one, which looks like a lie.
No fix was tried; it needs signed rosters. `SplitTest.floodfillsThatWereRemovedInStagesConfirmNoOldTable` is expected to fail.
