# Bug 330: floodfills that alone completed a removal serve after their own removal

**Found by** a model tester that read [the agreement](../../docs/protocol/membership.md#agreement), and confirmed on real processes. No wrong answer has been observed yet.

**Steps.**

1. 1 of 13 floodfills crashes. All 12 others prepare its removal.
2. Only 4 complete it: the other 8 crash or pause at that moment, or lose the links between two groups of 4 for 3 s.
3. A partition separates the 4, and the crashed floodfill restarts beside the 8.
4. Those 9 of 13 remove the 4 after about 100 s. The 4 are a third of their table of 12, so they are not cut off.

**Figures.** With crashes in step 2, a reader beside the 4 still got `FOUND` for 8 of 40 keys about 120 s after their removal. With lost links, it got `NOT_FOUND` for 5 and 7 of 12 expired records
at the end of two runs, at least 20 s after the removal. If the partition precedes the first removal, the 4 stop answering: 19 of 30 `FOUND`, then none.

The 9 saved about as many keys as the 4 could not read. The runs ended before the 9 had caught up on the other keys, which can take a retention. By reading, saves succeed then, and the 4 deny them until their majority lease ends.
The test shows the precondition: a publisher's write tables lack a floodfill that serves.

**Cause.** `RemovalAgreement.proposeRemovals` counts in the current table only. The 8 have a pending removal that others may have completed, and are not over two thirds of that table of 12.
They also withdraw the pending removal once they have prepared that of the 4, because `PreparedRemovals.getRemainingTable` then lacks both.

**Fix.** The thresholds also hold in the [reduced table](../../docs/protocol/membership.md#agreement), which lacks the reachable members of pending removals. Excluding only those is the worst case,
because a silent member that stays in the table raises the silent share. The floodfills that confirm apply it, not only the one that counts: the returned member has prepared nothing, and would count 9 of 13.

The same mistake was in four more places, and each showed in a simulation:

| Case, of 13 floodfills | Before |
|---|---|
| The 8 withdraw the removal, and the partition begins before the polls of the 4 have undone it | The 4 were removed while they served. A withdrawn entry now stays stored for 120 s of contact. |
| 6 complete the removal of 1 | The 7 removed them after the loss timeout, while they renewed their lease as half of 12. |
| 6 complete the removal of 2 | The other 7 also renewed their lease, while the 6 removed them as a majority of 11. |
| 4 complete the removal of 5 that have opted out, or 5 that of 4 | As with crashed members. Opted-out ones that are prepared only after a loss stay in the reduced table, or 4 crashes and 2 opt-outs of 9 would block removals for good. |

| Option | Why not |
|---|---|
| The 4 keep counting in the table of 13 for a while | They cannot tell this from 8 crashes after a complete removal, and would fail lookups inside promise 1. |
| Withdraw only if over two thirds list the member | A third of liars could keep a member from serving for good, and a side can be a third with fewer that have completed the removal. |
| Exclude all pending removals, as for the cut-off | That excludes the 4 themselves once their removal is prepared. |

None of these was built.

**Tests.** `PartialRemovalTest`. 10 of its 14 cases fail without the fix. Three others show that removals go on: after the loss timeout, after a settled withdrawal, and after the partition heals.
On real processes, with the lost links of step 2, the 9 removed the 4 about 70 s after the partition without the fix. With it they still listed all 13 after 170 s. That run compared tables, not answers.

**Cost.** A byte in the row of a prepared removal, and a row per withdrawn one; no message changes. While such a member is back, a removal takes a second count. Floodfills that are a third only of the reduced table
are removed after the loss timeout, and the returned member does not serve until then. If they are half of it, the operators must declare a recovery.
[Bug 490](490-held-removal-in-small-tables.md) exempted floodfills that are too few to serve.

**Not covered.** With a floodfill that reaches both sides, the returned member can still count two thirds, and removes the minority from its own table until two polls undo that.
`PartialRemovalTest.returnedMemberDoesNotRemoveAMinorityThatIsAThirdWithABridge` is expected to fail. No fix was attempted.
The counts keep opted-out members, so by reading a bridge also defeats the rule after a partial removal of those.
