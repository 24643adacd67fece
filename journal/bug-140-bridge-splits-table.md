# Bug 140: two sides that one floodfill bridged removed each other

**Found by** the model tester `core2`, in the fix of [bug 20](bug-20-sides-never-merge.md). Two sets of 4 floodfills lost the links between them, and a ninth reached both. After the loss timeout
there were two healthy tables of 5, which never merged, and 43 of the last 80 lookups were confirmed and stale.

**Cause.** A floodfill removed the lost members once it had reached more than half of the table for long enough. The ninth counted for both majorities.

**Fix.** More than half of the table must have lost the same members (`LossAgreement`). A floodfill that disagrees counts as silent, so liars can block nothing that silence could not.

| Option | Why not |
|---|---|
| Agree on a digest of the lost members | Under churn no two floodfills have the same set. |
| Agree if the member is silent now | A side that has just lost its bridge holds a whole lease. |
| Agree only after a loss timeout of the floodfill's own running time | Each restart of a survivor would postpone the removal. Downtime renews nobody's lease, so it may count, and the start of the loss is stored. |

None of these was built.

**Tests.** `SplitTest.sidesThatOneFloodfillBridgesDoNotRemoveEachOther` and `sideThatHasJustLostItsBridgeIsRemovedOnlyAfterItsLease`.

**Cost.** A new message, and a new row in `state.db`. A lost third is removed at least one slot of 10 s later. While a bridge lasts, the network stays split and says so in its health.
