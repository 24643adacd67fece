# Bug 257: a restore of most floodfills drops those that were admitted since (partly fixed)

**Found by** the history checker: `save_quorum` in seeds 1000154 and 10002074, and `promise_3` in the latter and in 10001276. In each, 16 founders returned to backups from before some admissions.

**How it showed.** The later members stopped acknowledging stores. In a network of 20 restored floodfills and 3 later ones, every table lacked those for about 90 s, and saved records were `NOT_FOUND`
although the 3 were running and knew of the rollback.

**Cause.** Polls follow the majority, which has the old roster. Only founders without any later member restore a roster from its holders. The restored floodfills also
refused the later members' `RECONCILE` before they read its proof.

**Attempt, which is kept.** A proof counts whoever sends it, and a floodfill that finds itself removed runs a last session with every peer. If all replicas get their proofs
together, lookups are `UNAVAILABLE`: `LateRollbackProofTest.volunteerThatARestoreHasDroppedProvesItWhenItReturns`. It costs one request per peer at each removal.

**What stays open.**

| Part | Why | Test that is expected to fail |
|---|---|---|
| Answers are wrong until a later member polls, for up to 25 s. They stay wrong if its periodic sessions prove single replicas meanwhile. | Those catch up from the others, and are then sources for them. Nothing revokes readiness when its source is proven. | `restoreToBeforeAnAdmissionDeniesNoRecord` |
| The later members are dropped until they are admitted again. | No fix was built. Restored floodfills would have to adopt members from a minority's word. | `volunteerStaysListedAfterARestoreToBeforeItsAdmission` |
