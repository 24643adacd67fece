# Bug 1139: a key's replicas restart with their disks while one is down, and its lookups fail (open)

**Found by** simulations and router processes. The documents made it an exception to promise 1 (1152), which the original promise does not have.

**Cause.** A restarted replica counts its disk only with a ready member, with all members, or after a restart of the network. Any disk may be a backup, and the missing replica the last holder.

## Observers cannot prove that a disk is current

A replica sends its write counter to observers before it acknowledges, but acknowledges after 150 ms without their reply. So these histories give every running router the same disk and the same messages:

| | History | Required result |
|---|---|---|
| 1 | Version 1 is the newest. All replicas stop, and all but one start with their disks. | Version 1, by the original promise |
| 2 | Version 2 is saved while the replicas' datagrams to their observers are lost or ignored. All replicas stop, and all but one start with backups from before that save. | No version 1 |

A stored mark of an unobserved acknowledgment does not help, because the backup precedes it. An observer cannot notice a loss of 150 ms either.

| Attempt | Result |
|---|---|
| Count a disk if no observer remembers a later counter | `FailedCallsTest.replicasThatRestartWithTheirDisksAnswerWhileOneIsDown` passes. `RollbackTest.rollbackThatNoObserverCanProveAwaitsTheLastHolder`, which is history 2, gets a stale answer. |
| Acknowledge only after an observer's reply. Not built. | History 2 becomes a failed publish with no faulty replica, which the promises forbid too (`LostCopiesTest.saveNeedsNoFloodfillButItsReplicas`). It still gives a stale answer if the observer that replied first lies or is restored. |
| The same with f + 1 observers outside the key's groups. Not built. | Sound, but small networks have no such observers, and [waiting for 2](22-restores-and-lost-copies.md#young-backups) failed publishes on slow links. |

So one of three must yield: this lookup, a save that depends only on its replicas, or the absence of wrong answers. The lookup does.

The same holds if only 6 of the closest return while most floodfills stay down: the absent seniors may be the last holders, and the observers are absent too.

**Tests**, both expected to fail: the one of `FailedCallsTest` above, and `RefusedCallsTest.closestGroupServesALiveRecordWhileNoTableCanBeRefreshed`, whose lookup once succeeded.
