# Bug 256: a proof of a rollback that arrived after the catch-up had no effect

**Found by** a model that traced the reports of the stricter history checker, in the simulator.

**How it showed.** 11 of 13 floodfills were restored, with every replica of a key. The other 2 remembered their later write counters, but were cut off for 20 s.
After their return, the key stayed `NOT_FOUND`, confirmed.

| Cause | Fix |
|---|---|
| A restored floodfill's first `RECONCILE` carried its new counter. The peer stored that before it replied, which erased the proof. This was found by reading. | It sends no counter to a peer until it has had that peer's tokens. |
| A replica that was proven caught up at once from those whose proofs were still on their way. | Sessions count from 3 s after a late proof. The retries of [bug 255](255-stale-after-holders-return.md) reach a peer within 1.5 s. |
| A replica that had caught up from other restored ones did not retry the missing peers, and so stayed a source. | After a restart of the network, every replica retries them. |

The test still failed with the first fix, and with the first two. The third was not tried alone.

**Test.** `LateRollbackProofTest.observersWithoutTheRecordProveTheRollbackWhenTheyReturn`, which passes in 9 of 9 networks.

**Cost.** A catch-up after a late proof takes 3 s longer. A peer learns a restarted floodfill's counter one session later. No format changes.

**What remains** is part of [bug 257](257-restore-drops-later-members.md): readiness is not revoked when its source is proven later.
