# Bug 313: after `service_lifetime` is shortened and hosts publish again, a floodfill with a new disk does not catch up

Found by a model tester, on unchanged router processes of 55ad69ea. The fix of [bug 284](284-restored-lifetime-revives-record.md) brings
[bug 241](241-shorter-lifetime-blocks-new-disk.md) back.

**Promise.** A floodfill catches up in 3 to 5 s ([operations](../../docs/operations.md#stop-upgrade-and-move)).

**Steps.**

1. Found a network of 5 floodfills and a relay, with a rotation period of 30 minutes. Publish 30 services.
2. Restart all routers with `service_lifetime = "5m"`, and publish the services again, as a host does at its start.
3. Restart one floodfill without its databases.

**Result.** In 4 of 4 runs it was still "catching up with the other replicas" after 75 s. Without the second publishes it was healthy after 6 s.
In the two runs that compared the disks, it lacked 4 and 0 rows, and held a superseded version in 1 and 3. Their source is not known; by then no peer had them.
It takes one service whose key rotates between the new record's expiry and its predecessor's: with the default period, about 1 in 240 for these lifetimes.

**Cause,** from reading. The host also stores the new record in the epoch that only its predecessor reaches. `RecordAdmission.requireMatch` on a new disk accepts the routing keys of
the current lifetime and of the record's own expiry, and that epoch is in neither. The copy is skipped as `WRONG_KEY`, so the gap stays open until the peers delete it.
By the code, a floodfill that is admitted in that time has the same problem.

**Test.** `NewDiskAfterReplacedRecordTest`.

**Fix.** Reconciliation also copies a record under the epoch after that of its expiry. No lifetime exceeds the rotation period, so no predecessor reaches further.

**Cost.** None measured.
