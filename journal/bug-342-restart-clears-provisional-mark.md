# Bug 342: a restart of a restored replica ends its provisional answers

Found by a model tester, on unchanged router processes of 29f4b3d1. The provisional answers of [bug 22](bug-22-restores-and-lost-copies.md) are incomplete.

**Promise.** No lookup is stale without hostile replicas (`docs/guarantees.md`). Answers stay provisional until the missing replica is reconciled (`docs/protocol/directory.md`).

**Steps.** Follow [bug 341](bug-341-first-tunnel-skips-the-holder.md). Then restart 2 of the restored floodfills with their disks, one after the other, and look up 12 other services. The holder is still in the table.

**Result.** In 5 of 5 runs, 15 to 22 of 36 answers were stale and confirmed. In the 3 runs that were timed, all of them came within 1.3 s, so the readers had not asked through all tunnels.
Without the restarts, 0 and 16 were stale, which we attribute to bug 341.

**Cause.** `CatchUp.closedGapsByUnheardPosition` is only in memory, and peers do not learn it. The restarted replica closes its gap with a read of ready peers, whose own answers are
provisional, and answers without the mark. Fewer than f + 1 marks remain.

**Test.** `ProvisionalAnswerTest.restartsOfSingleReplicasKeepAnswersProvisional`, expected to fail. It passes without the restarts.
