# Bug 460: a save between a restore and its proof is unavailable afterwards (open)

**Found by** the history checker, in seed 20002441 on 61c2c3a4: 235 violations of promise 1 and 14 of `publish_availability`. It was not shown on router processes.

**How it showed.** 8 of 9 floodfills were restored while the ninth was cut off for 14 s. They caught up from each other as after a restart of the network, and saved new versions.
The ninth then returned and proved the restore. The keys of which it is a replica recovered from it in 3 to 5 s. Those of the other ninth of the key space failed until the end of the run, although their newest versions were saved after the restore.

**Cause.** The proof is a write counter. It shows that each of the 8 has lost writes, but not which. No other floodfill holds those keys, so the gap has no source, and lasts for one retention (R7).

**Why the refusal is needed.** Take two histories with the same restored disks, the same save V after the restore, and the same proof. They differ only in the save L that the restore has lost.

| L | V is | Required |
|---|---|---|
| Lower than V | The newest saved version | Promise 1: V is found |
| A later delegation, a withdrawal or a change of readers | Stale, or a retired key's record | V is not returned. The excuse of an undetectable rollback has ended with the proof. |

No replica has a trace of L, and no date orders a service's versions ([readiness by version](../readiness-by-version.md)). So the replicas cannot tell the histories apart, and they refuse in both. The seed itself retires a key just after the backup.

Promise 1's exception for replicas that "are proven to be restored" describes this, and only a router's later save ends it. The checker lets a service's save after the restart end it too (`KeyHistory.findGapClosingSaveMicros`),
because such a save shows that the catch-up has ended. That does not hold for a proof that arrives after the save. The checker is unchanged, so it reports such seeds.

| Option | Why not |
|---|---|
| Keep the keys that were saved since the restart out of the gap | It returns the retired key's record in the second history. |
| Acknowledge nothing after a restart until every observer has answered | One missing floodfill would fail every publish after a restart of the network. |
| Tell observers the routing key and version of each save | It separates the histories only if every observer that was told returns, and needs new messages and storage. |
| Count the retention from the restart instead of the proof | Safe by our reading, but it gains only the delay of the proof, here 11 s. A gap stores one time for both its sessions and its end. |

None of these was built.

**Tests.** `LateRollbackProofTest.saveBeforeTheProofIsFoundIfNoLostVersionIsHigher` is the first history, and is expected to fail. `saveBeforeTheProofDoesNotReplaceALostLaterDelegation` is the second, and passes.
