# Bug 22: restored and lost disks gave confirmed wrong answers (partly fixed)

**Found by** the model testers who reproduced the known limits, on router processes. The documents admitted all three cases.

| Case | How it showed | Cause | State |
|---|---|---|---|
| Young backups | 5 of a key's 8 replicas returned to backups from 10 s before a save, 2 holders were cut off, and the eighth had missed the save. Every lookup was stale and confirmed. | Only a peer's memory of a later write counter proves a rollback, and peers learned it every 40 s. | Fixed, unless no such peer is left |
| Every copy lost | All floodfills lost `records.db`. Lookups of saved records were `NOT_FOUND`, confirmed. | A gap closed once all replicas had been copied, even if each of them knew that it was empty. | Fixed, unless a replica that missed the save keeps its disk and has not restarted |
| Restored reader | A reader and all floodfills were restored. It accepted version 1 after version 2. | Its version memory is on the restored disk. | Open if all floodfills are restored |

## Young backups

A replica now raises its write counter before it acknowledges a store, and sends it to 2 observers, which it chooses outside the key's groups where it can. They
fsync it, so it outlasts a power loss of the whole network. A restarted floodfill asks all its observers before it tells a peer that its disk was kept. A
remembered counter is never replaced by a lower one. [The protocol](../../docs/protocol/directory.md#disk-verification) has the details.

| Attempt | Result |
|---|---|
| Wait for 2 of 3 observers, for up to 700 ms | Too close to the timeouts of a store's fan-out, 800 and 1,200 ms. A publish among newcomers took 3.8 s against a limit of 3 s, and one on links of 1.1 s failed. A store cost 2.01 records per replica. |
| Wait for 1 of 3, for up to 150 ms, and then tell 3 more | Both tests pass. The datagrams leave before the acknowledgment, and a crash cannot recall them, so a longer wait gains little. 1.94 records. |
| **The same with 2, in an order that differs between replicas** | 1.78 records. The replicas of one key no longer choose the same observers. |

It exposed two races. A peer that met a restarted floodfill before that claimed a range waited up to 30 s for its next session; the first success after a
failure now resets the backoff. And a version that was refused as future-dated ended `REJECTED` if that response came before the save of its successor: in 1 of 16
seeds before, and in all 16 with slower acknowledgments. It now waits for the successor.

## Every copy lost

Copying all replicas closes a gap only if one of them has been ready for those keys and has not lost its disk since. A successor that has not caught up does not
count, and neither does a proven rollback. Otherwise the gap lasts for the retention. Its age is now stored, so a restart does not begin the wait again.

A first version derived "has been ready" from a replica's former ranges. Those also cover regions that it still has, so successors passed for holders, and
`CatchUpTest.successorsDenyNoRecordWhenAllFormerReplicasReturnWithErasedDisks` got `NOT_FOUND`. A gap now records whether its keys were new.

## A kept disk that missed the save

One kept disk sufficed to close the gaps of all lost ones, even if its replica had been down during the save. Now the kept disks must make a read, or one of their
replicas must have run since it was last ready. `replicaThatMissedTheSaveAndKeptTheOnlyDiskDeniesNoRecord` passes with that.

The cost: if the disks of a save are lost, from 5 of 8, and all other replicas restart too, as in a power loss, the key is unavailable for its retention even if they hold the record.
Two tests had expected an answer there. `youngBackupsGiveNoStaleAnswerAfterAPowerLossOfAllFloodfills` now expects `UNAVAILABLE` with the record on every restored disk, and the last holder of
`FloodfillTest.peerThatLosesItsDiskBetweenListingAndFetchIsNoSource` is silent instead of crashed. The checker allows the failure in the same case.

## Holders that only readers reach

A replica that has counted restarted disks without hearing all members marks its answers as provisional. A reader with f + 1 of those asks the missing replicas through each of its 4 tunnels.
In `restoredNetworkGivesNoStaleAnswerWhileOnlyReadersReachTheLastHolders`, every reader finds the saved version if one of its last relays has a link to a holder.
The test had also judged a reader whose 4 last relays were all restored floodfills. Nothing of the holders reaches that reader, so the test now checks that premise, and demands `FOUND`.

The cost: after such a restart, a lookup of a key with an absent replica takes 4 attempts, of which at least 2 wait for a fan-out's timeout of 0.6 s or more. That ends with the replica's return or removal.
The wire protocol has a new reply code. Lookups through proxies are unchanged, because a proxy is a floodfill, and a hot key's replicas cannot take direct retries.
On router processes, 6 of 84 lookups were still stale, all in one round. Their cause was not traced; a pool whose last relays are all restored floodfills would explain it.
The rule for kept disks has not run on router processes.

## On router processes

| Case | Before | After |
|---|---|---|
| Young backups, 13 floodfills | Every lookup stale, in 3 of 3 runs | All 20 lookups of 2 runs `UNAVAILABLE`; with current disks, all 12 found |
| All 4 floodfills lose `records.db` | 5 of 5 `NOT_FOUND` | 5 of 5 `UNAVAILABLE`; with one kept disk, all found |
| 6 of 8 floodfills restored, with no link to the 2 holders | 104 of 168 stale | 55 of 84 stale, and 6 of 84 with provisional answers, in one run each |
| The reader and all floodfills restored | The older version | The same |

## Cost

In the simulator, one run each. The times are of 200 first publishes among 24 floodfills, in steps of 10 ms.

| | Before | After |
|---|---|---|
| Publish, links of 2 to 4 ms: median; p90 | 30; 30 ms | 50; 50 ms |
| Publish, links of 20 to 200 ms: median; p90 | 820; 1,050 ms | 940; 1,150 ms |
| Bytes per stored copy of a record of 1,024 bytes, without a bandwidth limit | 1.23 records | 1.78 records |
| A new service's first save after all 8 floodfills lose their disks | 11 s | 787 s |

Those floodfills are unhealthy for the router retention, 68 minutes. Each announcement costs its sender and each observer an fsync. The wire protocol has a
new request and a third cause of a gap. Stored gaps of earlier releases open as table changes of age 0.

## What stays open

Each row has two histories that look the same to the routers named. The first demands an answer, and the second forbids it.

| For | First history | Second history | Test that is expected to fail |
|---|---|---|---|
| Restarted replicas, their observers and the reader | Version 1 is the newest. 5 replicas restart with their disks, and 2 are cut off. Promise 1 demands version 1. | Version 2 was saved while the replicas reached no other floodfill, and one of them missed it. 5 are restored, and the 2 holders are cut off. | `youngBackupsGiveNoStaleAnswerIfTheReplicasReachedNoOtherFloodfill` |
| The reader and all floodfills | Version 1 is the newest. All stop, their directories are moved, and they start. Promise 1 demands version 1. | Version 2 was saved and read between the copy and the start. | `restoredReaderAcceptsNoOlderVersion` |

Random seed 40001867 is the first row with a partition. 7 of 10 floodfills are restored while the other 3 are paused, and 4 of the 7 are cut off 0.8 s before those resume. The 12 stale answers go to readers on that side, which never
reaches a holder. The checker reports them, because it counts a holder as reachable once that runs on any side (`restoredReplicasThatAreCutOffBeforeTheHoldersReturnGiveNoStaleAnswer`).

A file's inode or birth time would show the copy, but both histories have one. Even a reader that knows of its restore cannot know whether it had seen a later
version, so it would have to refuse every record from before its start. If any observer keeps its disk, the second history now ends `UNAVAILABLE`.

One more case could be refused, and is not. All holders lose their disks, and a replica that missed the save behind a partition, or in a pause, keeps its own
(`replicaThatMissedTheSaveBehindAPartitionDeniesNoRecord`). To all routers this equals a history in which that replica was cut off and nothing was saved.
Promise 1 demands no answer there. Two rules were built, and neither is kept. The expected failure passes with each.

| | Kept: a running survivor is a source | The kept disks must always make a read | The same, but a replica answers for the records that it has copied from a running survivor |
|---|---|---|---|
| The survivor has the version before the missed save | Stale | `UNAVAILABLE` | Stale |
| 7 of 8 disks are lost, and the service renews 40 s later | `SAVED` | `UNAVAILABLE` | `SAVED` |
| A lookup after that renewal and a restart of the survivor | Found | `UNAVAILABLE` | `UNAVAILABLE`, inside promise 1 |
| Failing cases of `CatchUpTest`, `RollbackTest`, `LostCopiesTest` and `FloodfillTest` | 0 | 13, which demand the record after the survivors' return | 6, which demand healthy floodfills then |
| Failing seeds of `scenario explore --first-seed 257 --count 40 --pattern lost_disks,rollback` | 0 | Not run | 12, by `lookup_availability` |

The first rule is safe, but ends the recovery from surviving replicas whenever 5 of 8 disks are lost: services would fail for 13 minutes, and floodfills be unhealthy for 68. The second
would have to remember its verdict to keep promise 1. It would still give stale answers, and deny new services their first publish for 13 minutes. A survivor's record of its own interruptions
does not separate the histories either: several of those tests pause the survivors just before the loss, and one dropped store is enough to miss a save.

[Observers cannot prove that a disk is current](1139-restart-with-a-missing-replica.md).

## Tests

`LostCopiesTest`, which has the four expected failures too, and the tests named above.
