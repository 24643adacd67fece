# Bug 140: two sides that one floodfill bridged removed each other

**Found by** a model tester, in the fix of [bug 20](20-sides-never-merge.md). Two sets of 4 floodfills lost the links between them, and a ninth reached both. After the loss timeout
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

## A bridge that polls late or misses a store

The side stopped only when its bridges had polled, which no timer bounds. And if the publisher's side had gained a member, a bridge that lost the flood completed a read in the old table. Both gave a `NOT_FOUND` for a saved record in a simulation.

| Case | Fix | Test in `OutdatedTableTest` |
|---|---|---|
| Late poll | The [removal in two phases](21-returning-majority.md#floodfills-that-stop-just-before-a-removal). A bridge prepares nothing, so 8 of 13 do not remove 4 before those have lost their lease. That replaces `ListingMonitor`. | `removedSideWhoseBridgePollsLateMissesNoSave` |
| Missed store | Votes state the start of a split, and publishers count the common table as a write table. | `bridgeThatMissedAStoreCompletesNoReadInTheOldTable` |

Making newcomers refuse every store during a split was not built: 3 of them and 2 silent members in a group would fail publishes inside the availability promise.
Both tests required a save that is now refused, and take either a failed publish or a failed lookup. `SplitTest.sideThatReachesAThirdThroughBridgesStopsAnsweringBeforeItsRemoval` replaces the test of `ListingMonitor`.

**Cost.** A vote flag, and 8 bytes in votes during a split. A bridged side of under a third is removed after the longest retention instead of a minute, and the keys of which it has half a group cannot be saved meanwhile.
