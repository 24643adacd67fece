# Bug 204: after `max_clock_skew` is reduced, absent replicas of some keys fail the lookups of all

**Found by** a model tester, on router processes at 21f3c0bf. A regression of the fix of bug 78, whose journal entry lists the outage as a cost of any migration.

**Promise.** A saved record is found while under a third of its own 8 closest are faulty ([promise 1](../../docs/guarantees.md#promise-1-a-saved-record-is-found)).

**Steps.** Start 20 floodfills and 3 relays, and save 20 services. Stop all routers, and change `max_clock_skew` from `"1m"` to `"50s"`. Start all but 5 seniors that
are neighbors in the key space. Look each service up after 50 s, and again after 140 s.

| Build | Changed | Found of 20, both times |
|---|---|---|
| 21f3c0bf, two runs | Yes | 0 |
| 21f3c0bf | No | 9 |
| 60298f87 | Yes | 7 |

Every running floodfill reported "the network file has changed the routing keys". By the code this lasts for 68 minutes.

**Cause.** `SharedSettings.hasSameRoutingKeys` counts any change of the skew, and `RecordMigration` ends only once the groups of every key are read. Under a smaller skew a
record needs only a subset of its routing keys, on the same replicas, so there is nothing to migrate.

**Test.** `SmallerSkewTest.recordWithRunningReplicasIsFoundAfterTheSkewIsReduced`.

**Fix.** Only a larger skew starts a migration.

**Cost.** None.
