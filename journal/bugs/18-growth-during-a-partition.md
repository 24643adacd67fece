# Bug 18: the smaller side of a partition gave stale answers once the larger side had grown (partly fixed)

**Found by** a model tester. With 4 of 9 floodfills separated, the larger side admitted 4 volunteers and saved new versions. On `0f8ccf8b`, 36 of 64
lookups on the smaller side were stale or `NOT_FOUND`.

**Cause.** A simple majority could list candidates, while a third of the table could keep confirming the old one. Newcomers displaced the silent
members from groups, and diluted them below the third at which removals stop.

**Fix.** A floodfill admits no one while the silent members are neither cut off nor too few for a read (`TableReachability.isSplit`). A candidate may be
listed before that is detected, so the thresholds also apply to the table without such members (`SplitState`), and they refuse the stores of keys that the
silent members could read (`Placement.isHandoverUnsafe`). The start of a split is stored, so that a restart does not end the refusal. Health reports a split on both sides.

| Option | Why not |
|---|---|
| No listing whenever removals are blocked | After 1 of 3 founders has quit, nobody could ever join. |
| No read lease below half of the table | With 24 of 40 crashed, lookups in intact groups would fail inside promise 1. |
| Keep retired tables during a split | They are lost in a restart, and would add quorums to the floodfills' own publishes. |

None of these was built.

**Test.** `MembershipChangeTest.smallerSideMissesNoSaveAfterTheLargerOneHasGainedVolunteers`. Its first version did not reach the case of an early listing, because both sides listed the
volunteers; they now ignore the smaller side's probes. On real processes, 20 of the 64 publishes are saved, and all their lookups on the smaller side are `UNAVAILABLE`.

`ReplicationModelTest.noReadMissesASaveAcrossAPartition` searches every split of up to 20 floodfills, with admissions, opt-outs and erased founders, and finds a stale read without each rule but one: the refusals of newcomers
would suffice without the stop of admissions.
It showed that an early newcomer could lift a side from under a third to over it, so the cut-off now applies to the common table too.

The random scenarios have three such patterns. With the rules for splits, backups and opt-outs disabled, 13 of 45 seeds failed: 10 of `ERASED_FOUNDERS` and 3 of `OPT_OUTS`. None
of `GROWTH_DURING_PARTITION` did, nor in 40 further seeds, because a random partition rarely left the larger side enough volunteers. Above seed 10,000,000 they all join that side: without the stop of admissions and
the refusals of newcomers, 2 of the first 16 such seeds have wrong answers, and none with them.

**Cost.** Volunteers wait while a third of the floodfills, and at least 4 or half, are silent. Votes have a new flag, and earlier releases discard a vote that sets it. `state.db` has a new row.

**Not covered.** A split that takes over 60 s to detect, and members that change sides during it.
