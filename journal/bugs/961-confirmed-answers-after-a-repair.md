# Bug 961: a repair beside a liar gave stale answers that were confirmed

**Found by** the independent check of [key repair](../key-repair.md), which had introduced it. The precondition of confirmed answers was narrowed at first, and is now that of `604155f5` again.

**Cause.** A repair read meets every wide save in one seat, so it tolerates no liar. If 4 seats miss a confirmed save, a liar discards it and the honest holders are removed, a retired key repairs the key.
The successors then counted toward confirmed quorums. A repair read that outvotes the 4 seats of the tolerated liars would have 9 seats, and repair nothing.

**Fix.** A replica whose answer, attestation or acknowledgment counts only by a repair marks it, until the service retention has passed since its gap opened. A result is confirmed only if the unmarked replies make the quorum.
Calls end at the same moment as before. At most 4 of the 8 closest lack a confirmed save without having a gap, and a confirmed read needs 5.

| Path | Why it confirms nothing | Checked by |
|---|---|---|
| Lookup | The mark is a prefix of the answer. | `REPAIRED_ANSWER_CONFIRMS_NOTHING`, `RemovedHoldersTest` |
| Publish | It is a flag of `STORED`. | `REPAIRED_ACKNOWLEDGMENT_CONFIRMS_NOTHING`, the same test |
| Proxy | The signature covers the prefix. | `AttesterTest`, `ProxiedLookupTest` |
| A later successor or an erased disk | A repaired replica shows peers its gap, so it is no source. | `REPAIRED_REPLICA_IS_NO_SOURCE`, `RemovedHoldersTest` |
| Restart | The mark follows from the stored gap. | `RemovedHoldersTest` |
| Rotation | A save is confirmed in each epoch of its lifetime, so the same holds there. | The search `BUG_961_AND_ROTATION` |
| Time | The mark outlasts every save from before the gap. | `REPAIR_IS_STATED_FOR_THE_RETENTION` |

The model came first. Its searches have 116,750 states, 42,669 with expiry and 62,601 with a rotation, and find no violation. Each rule in the table has a counterexample without it.
The checker had never adopted the narrower precondition. `FreshnessCheckerTest` now shows that it reports a confirmed stale answer beside a liar after the holders' removal.

**Costs and limits.**

- A repaired key's results are unconfirmed for up to 11 minutes, also without a liar. No replica can tell the two cases apart.
- The retired key still repairs the key, and unconfirmed answers are stale. That falls under the excuse of liars among too many faults, as it did before repairs.
- Once the save has expired, the retired key's results are confirmed. A gap that time closes has always had that effect.
- One liar can mark its replies, so that a result that needs it is unconfirmed. Asking further replicas was rejected: it would let that liar double the requests to a hot key's proxies.
- An ordinary catch-up does not withstand all tolerated liars either ([bug 1000](1000-catch-up-beside-liars.md)).

**Failed attempts.** A random search of full groups with 2 liars and 60 lost disks found no violation in 3,000 histories, but none without the fix either, so it was deleted.
The first simulator test kept exactly 5 seats, and met [bug 1001](1001-repair-after-two-removals.md) and its limit. It now keeps 7.

`loss-25.toml` with this fix, one run with seed 1: 235 of 30,093 lookups failed, the last at 290 s, and 992 were unconfirmed. No service lapsed.
