# Bug 21: removed floodfills that returned as a majority denied live records

**Found by** the model tester `core`. 17 of 20 floodfills lost power, and the other 3 removed them and saved records. The 17 started behind a partition, confirmed their
old table to each other, and answered `NOT_FOUND` after it had healed.

**Cause.** The 3 that changed the table and the 17 that confirmed the old one had no member in common.

**Fix and cost.** Those of [bug 20](bug-20-sides-never-merge.md): the 3 remove no one, so there is only one table. Making floodfills yield to 3 fresh votes was not built, because 3 liars could then silence them.

**Test.** `SplitTest.majorityThatReturnsBehindAPartitionHasTheSurvivorsTable`. The script required the removal by the 3, and was replaced by one in which
the 17 save records before the partition heals. It finds them in 1,920 of 1,920 lookups.

## Removals in stages

A table can also shrink by many removals of under a third each. In a simulation, 15 of 20 floodfills that were removed in 4 stages restarted together behind a
partition, and confirmed tables of 14 and 10 to each other.

**Cause.** They are a majority of those tables, and a poll counted a voter toward that majority even if its roster no longer had the poller. By calculation,
one stage can suffice in a table of over 16, because it is most of a sample now and then; a test with 19 of 60 did not show that.

**Fix.** The first guess was that this needs signed rosters, since one witness of a newer roster looks like a liar. But a witness need not be believed: it is enough to count it as silent, which
a liar can achieve anyway. A floodfill whose poll rests on stale votes needs a third of its table to list it, by an exact count (`QuorumProbe`). Only those that were removed with it do, and they are fewer.
A floodfill without a confirmed table edits nothing, or it would remove the survivors and then be a third of the rest.

The first version failed with 41 of 60 removed. The seeds learned of their own removal from stale votes, needed no count because they were no longer members, and then voted *fresh* for the second table.
The third stage adopted it from them, and so listed the second again. A router that is no member now votes fresh only after fresh votes.

| Option | Why not |
|---|---|
| Require half of the table instead of a third | If 45% of the floodfills restart while the rest are down, their intact groups are inside promise 1. |
| Fail a poll in which any voter has a newer roster | One liar would block a restart of the network. |
| Count the voters with an equal digest | Stored rosters differ after any restart under churn. |

None of these was built.

**Tests.** `SplitTest.floodfillsThatWereRemovedInStagesConfirmNoOldTable`, `removedFloodfillsServeInNoTableBehindAPartitionAndReturnWhenItHeals` and `liarsThatDenyAllListingsDoNotBlockARestartOfTheNetwork`.

**Cost.** A new message. After a restart of the network with many floodfills missing, each floodfill that finds no fresh votes asks at least a third of the table. Members save their roster after each 2% of removals.

**Not covered.** Floodfills that stop in the seconds before a removal, or are restored to a time before it, still list the removed ones. If they make up the third, the old table can be confirmed.
Their disks and datagrams are then those of a third of the floodfills that lost power together, which promise 1 covers.

`OutdatedTableTest.floodfillsThatStoppedJustBeforeARemovalConfirmNoOldTable` is expected to fail. Of 12 floodfills, 3 crash, 2 more 1 s before that removal, and 2 later. All 7 return behind
a partition, and 5 confirm the table of 12. After a service retention, 12 of 12 new saves were `NOT_FOUND` there. If the 2 crash 3 s after the removal, all 12 lookups are `UNAVAILABLE`.

**Best design, not built: a removal in two phases.** A floodfill first stores that it will remove a member, and from then on answers `CHECK_LISTING` for it with no. It removes the member only once over
two thirds of the table, opted-out members included, have confirmed such a row. Those that still list the member are then under a third, whenever they stopped. This would also close the remainders
of [bug 146](bug-146-opt-outs-keep-old-table.md) and the late poll of [bug 140](bug-140-bridge-splits-table.md), but not the case of restored disks. It needs a message, an fsync per removal, a way to withdraw the row, and a sample in large tables.
Liars could refuse to confirm, so a member that refuses for long must count as silent.
