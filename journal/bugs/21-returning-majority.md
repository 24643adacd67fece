# Bug 21: removed floodfills that returned as a majority denied live records

**Found by** a model tester. 17 of 20 floodfills lost power, and the other 3 removed them and saved records. The 17 started behind a partition, confirmed their
old table to each other, and answered `NOT_FOUND` after it had healed.

**Cause.** The 3 that changed the table and the 17 that confirmed the old one had no member in common.

**Fix and cost.** Those of [bug 20](20-sides-never-merge.md): the 3 remove no one, so there is only one table. Making floodfills yield to 3 fresh votes was not built, because 3 liars could then silence them.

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

## Floodfills that stop just before a removal

Of 12 floodfills, 3 crash, 2 more 1 s before that removal, and 2 later. All 7 return behind a partition, and 5 confirm the table of 12. After a service retention, 12 of 12 new saves were `NOT_FOUND` there.
The removal of a lost third had the same gap: a member agreed to it, and stopped before making it.

**Cause.** A floodfill removed a member if over two thirds of the table had not failed a probe yet. None of those had promised anything.

**Fix.** A removal has [two phases](../../docs/protocol/membership.md#agreement). Each floodfill stores the removals that its own probes make due (`PreparedRemovals`), and makes one only when over two thirds have stored it
(`RemovalAgreement`). A floodfill that may have been removed serves only while a third vouch for it (`ReplicaLease`). The two sets intersect, whenever their members stop. The same mechanism closes
[bug 146](146-opt-outs-keep-old-table.md) and the late poll of [bug 140](140-bridge-splits-table.md).

| Option | Why not |
|---|---|
| Remove first, and undo it if too few follow | A member that has confirmed and then undoes it lists the removed one again. |
| Prepare on request | A liar could stop any member. |
| Fail the polls of a member for which too few vouch | It is a reader too, and would fail lookups inside promise 1. |
| A message of its own for the vouching | Earlier releases do not answer it, so the first upgraded floodfill would not serve. They do answer a longer `PROBE`. |

None of these was built. Two mistakes were:

- A sample decided every count. A minority of 20 of 41 repeated its count until one succeeded, and renewed its lease. Only a first count may be a sample now.
- Only floodfills that were not isolated prepared. 19 of 60 were then not removed in 110 s, because all 41 must prepare in one slot.

**Tests.** `RemovalAgreementTest`, `OutdatedTableTest.floodfillsThatStoppedJustBeforeARemovalConfirmNoOldTable`, and `SplitModel`, which no longer assumes that a bridge polls or gets a store.
The test in `OutdatedTableTest` required the removal that is now refused, and takes either a failed publish or a failed lookup.

**Cost.** A message, a row and an fsync per removal, and 10 to 50 requests per floodfill in a table of 200. A removal is a round trip later, and waits while a third of the table has run for under 30 s.
A restarted floodfill answers a round trip later. Liars, or floodfills of earlier releases, that make a third with the silent members delay a removal by the longest retention: 3 liars of 10 do, and 20 of 100 do not.

## Still open

Two histories give the floodfills of one side the same disks and datagrams:

1. 3 of 12 floodfills crash, and 2 more a few seconds later. Those 5 return with 2 others, behind a partition. Nobody was removed.
2. 3 of 12 crash and are removed. 2 others are restored to a time before that, and return with the 3 and 2 others behind a partition.

The 5 have the same disks in both. The 2 others report the removal in 2, but so can 2 liars in 1, where promise 1 demands answers. `RemovalAgreementTest.removedFloodfillsDoNotServeBesideMembersThatAreRestoredToBeforeTheRemoval` is expected to fail.

A second case, of members that miss a removal and are removed in the next, is [bug 430](430-third-from-two-removals.md).
