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

## Independent check

Two devnets of 31 floodfills and 7 other routers ran on 3 cores, with a lifetime of 8 minutes, a skew of 5 s and a rotation every 40 minutes. A patched build let chosen floodfills confirm and discard stores for some seconds.
Four floodfills were cut off during a new delegation or a removal of a client, and the 8 honest holders were then killed. The retired key or the earlier list published every 15 s.
One reader took a new identity every 40 s, and another passed `max_age`.

| Run | Further faults | Lookups | Stale while the save was live | Confirmed among those |
|---|---|---|---|---|
| 1 liar, 5 seats | All successors restart, one with an empty disk; stopped after about 6 minutes | 9,252 | 476 | 0 |
| 2 liars, 7 seats | The same; then 2 successors are killed and replaced; 11 minutes | 22,610 | 4,418 | 0 |

None of the 257 outdated saves in that time was confirmed. Keys that rotated to honest holders returned the newer record. After the newer record's expiry, 3 saves of a retired key were confirmed, in an epoch that it had not reached.
The check found [bug 1060](1060-repair-admits-removed-client.md) and [bug 1061](1061-repair-with-five-seats.md). Proxies need 48 floodfills, so their path and the Java results were only read.

The test that replaced the expected failure permits an unconfirmed save of the retired key, which the earlier one forbade. That is what the guarantees excuse. It repaired the key with 4 of 5 salts, and one confirmed result in any run fails it.

| Related change | Finding |
|---|---|
| [The repair read of one key](1001-repair-after-two-removals.md) | By reading, it needs the same seats and the same fresh term, and a skipped key is still not counted. |
| [The shorter window](../key-repair.md#a-shorter-window-after-a-small-loss) | By calculation, two simultaneous repairs are 1.27 times as likely on one host as on two, against 1.11 and 1.04 with windows of 66 and 165 s. Other early publishes have the same 30 s. |
| [Retries end the pacing](../repair-pacing.md) | A client can state that priority, and so lift the pacing while a gap lasts. Each peer still gets at most one session a second. Just after a restart, when sessions are not paced either, the replicas of a refused key served 12 to 15 reconciliation queries a second, and other floodfills 2. The earlier build was not compared. |
| [A drained primary](950-drained-primary-hides-standby.md) | All 4 standbys took over, after 8 to 121 s beside 8 dead floodfills, and stayed listed through the primary's renewal. The 2 with a wider list did not, and the removed client read nothing. |
