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

## The same with fewer than a third

A review of the other thresholds found it there too. With 8 and 4 of 13 floodfills and one bridge, the 8 removed the 4 after a minute. The 4 reached over a third, so they were not cut off, and kept answering.

**Fix.** A floodfill that reaches under half of its table keeps counting the members that list it (`ListingMonitor`). With 40 floodfills, the bridges at first took over 60 s to adopt the removal,
so a poll that shows such a removal is repeated at once. Asking for agreement before an ordinary removal was not built: liars could refuse it for good, while silent members are removed in the end.

**Test.** `SplitTest.removedSideThatReachesAThirdOnlyThroughBridgesStopsAnswering`.

**Cost.** Up to 50 requests a second from each floodfill of a minority.

**Not covered.** The side stops only when its bridges have polled, which no timer bounds. `SplitModel` also finds a stale read without its assumption `BRIDGE_MISSES_NO_SAVE`:
the publisher's side has gained a member, and a bridge that lost the flood completes a read in the old table. No floodfill knows which members are bridges.

Both reproduce in `OutdatedTableTest`, as a `NOT_FOUND` for a saved record, and are expected to fail:

| Test | Steps | Best design, not built |
|---|---|---|
| `removedSideWhoseBridgePollsLateMissesNoSave` | 8 of 13 floodfills remove 4, and the bridge's polls of the 8 are lost. With those polls, the lookup is `UNAVAILABLE`. | The [removal in two phases](bug-21-returning-majority.md#removals-in-stages), which the bridge would have to confirm. |
| `bridgeThatMissedAStoreCompletesNoReadInTheOldTable` | Sides of 4 and 4, of which one gains 4 volunteers. The bridge misses a store and does not reconcile. | During a split, a save must also be one in the common table. |

The second is narrow. In the first attempts the lookups succeeded, because tunnels crossed the bridge, or it had reconciled before the publish returned.
Its design takes one condition in `Placement.isHandoverUnsafe`: members that were established during the split refuse every store in the groups that they have joined. It was not applied, because 3 such members and 2 silent ones
in a group would fail publishes inside the availability promise, also after plain crashes. Publishers that count the common table as a second write table would not have that cost, but must learn it from the votes.
