# Bug 257: a restore of most floodfills drops those that were admitted since (partly fixed)

**Found by** the history checker: `save_quorum` in seeds 1000154 and 10002074, and `promise_3` in the latter and in 10001276. In each, 16 founders returned to backups from before some admissions.

**How it showed.** The later members stopped acknowledging stores. In a network of 20 restored floodfills and 3 later ones, every table lacked those for about 90 s, and saved records were `NOT_FOUND`
although the 3 were running and knew of the rollback.

**Cause.** Polls follow the majority, which has the old roster. Only founders without any later member restore a roster from its holders. The restored floodfills also
refused the later members' `RECONCILE` before they read its proof.

**Attempt, which is kept.** A proof counts whoever sends it, and a floodfill that finds itself removed runs a last session with every peer. If all replicas get their proofs
together, lookups are `UNAVAILABLE`: `LateRollbackProofTest.volunteerThatARestoreHasDroppedProvesItWhenItReturns`. It costs one request per peer at each removal.

**Proofs before the catch-up ends.** With that attempt alone, answers were wrong until a later member polled, for up to 25 s. They stayed wrong if its periodic sessions proved single replicas
meanwhile. Now `ProofSender` sends a peer its token when a probe shows that it has restarted without asking for it, and sends all peers theirs when one begins to refuse. A floodfill
probes one peer a second, and no restart's gap closes in under 3 s. `restoreToBeforeAnAdmissionDeniesNoRecord` passes with that.

Networks with a false `NOT_FOUND`, of 16 simulated ones with 14 restored floodfills and one later member:

| The restored floodfills | Before: at once; 40 s later | After |
|---|---|---|
| Are down for 0.5 s | 12; 10 | 0; 0 |
| Start 0.6 s apart | 2; 2 | 0; 0 |
| Are down for 20 s | 0; 0 | 0; 0 |
| Are cut off from the later member for 8 s; lookups from 5 s after that | 0; 0 | 0; 0 |

On router processes, with 6 restored floodfills and one later member, 72 of 80 lookups were `NOT_FOUND` before, and all 80 `UNAVAILABLE` after, in one run each.

A restart costs one request from each peer that probes the floodfill before that has asked it for its token. A peer that begins to refuse costs one request to every other. No format changes.

## With an electorate

Restored floodfills now need only be most of the [voters](../electorate.md). If over two thirds of those are down, all others are cut off, and then follow the restored ones.
Seeds 39200090, 39300671, 39301082, 39301151 and 39301883, which were selected because they fail, with 4 salts each:

| Version | Failed runs of 20 | With `save_quorum` | Note |
|---|---|---|---|
| `957d2c6a` | 0 | 0 | |
| With the electorate | 9 | 4 | |
| Founders restore a later backup if their roster lacks any of its members, not only a split | 2 | 1 | Not kept |

The last row passed `volunteerStaysListedAfterARestoreToBeforeItsAdmission` in 10 of 10 runs, and about 200 seeds of `ERASED_FOUNDERS` had no failure by this bug. But
`volunteerThatARestoreHasDroppedProvesItWhenItReturns` gave false `NOT_FOUND`s with 1 of 3 salts. The likely cause is that one holder reaches the founders seconds apart, so that they catch up from each other in two rounds.
It also failed up to 80% more lookups. The rule is worth another try once readiness can be revoked.

## Revoking readiness

Answers used to stay wrong after all proofs, if those came in two rounds: the first floodfills caught up from the others, and were then their source. The objection to a revocation was that peers cannot
verify a proof, so that liars could reopen gaps. But a replica can remember *who* was ready for its catch-up. It reopens only if the rest were no read, which tolerated liars cannot cause unless further replicas were missing then.

`LateProofModelTest` searches 4 restored replicas with proofs, catch-ups and notices in every order. With the rule, the only final state has no ready replica. Without it, or if a revocation is not passed on, one stays ready.

| Version | `proofsThatArriveInTwoRoundsDenyNoRecord` |
|---|---|
| Before | `NOT_FOUND` |
| The revocation alone | `NOT_FOUND`. A trace showed that it worked, but that the second round never came: the volunteer's last sessions had been lost, and its next ones came one by one, with its readmission. |
| The last sessions are also repeated | Passes |

With both, the rule that founders restore any later backup was tried again. `volunteerStaysListedAfterARestoreToBeforeItsAdmission` passed, but `volunteerThatARestoreHasDroppedProvesItWhenItReturns`
still failed, in the only run. So the guess above was wrong or incomplete. That was not traced, and the rule is not kept.

The revocation costs one byte in each `RECONCILE` and its reply.

## What stays open

| Part | Why | Test that is expected to fail |
|---|---|---|
| Answers are wrong until a later member has reached most restored floodfills. | To the others, this is a restart with kept disks. A successor that has caught up from them is not revoked either, only a floodfill that lost its own disk. | None |
| The later members are dropped until they are admitted again. | No fix was built. Restored floodfills would have to adopt members from a minority's word. | `volunteerStaysListedAfterARestoreToBeforeItsAdmission` |
