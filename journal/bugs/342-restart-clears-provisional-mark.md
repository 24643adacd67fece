# Bug 342: a restart of a restored replica ends its provisional answers

Found by a model tester, on unchanged router processes of 29f4b3d1. The provisional answers of [bug 22](22-restores-and-lost-copies.md) were incomplete.

**Promise.** No lookup is stale without hostile replicas (`docs/guarantees.md`). Answers stay provisional until the missing replica is reconciled (`docs/protocol/directory.md`).

**Steps.** Follow [bug 341](341-first-tunnel-skips-the-holder.md). Then restart 2 of the restored floodfills with their disks, one after the other, and look up 12 other services. The holder is still in the table.

**Result.** In 5 of 5 runs, 15 to 22 of 36 answers were stale and confirmed. In the 3 runs that were timed, all of them came within 1.3 s, so the readers had not asked through all tunnels.
Without the restarts, 0 and 16 were stale, which we attribute to bug 341.

**Cause.** `CatchUp.closedGapsByUnheardPosition` is only in memory, and peers do not learn it. The restarted replica closes its gap with a read of ready peers, whose own answers are
provisional, and answers without the mark. Fewer than f + 1 marks remain.

**Fix.** A replica's coverage lists the positions for whose keys it is provisional. A gap whose read needs such peers, for a replica that it has not heard either, leaves the mark too.
That holds for every cause of a gap. Storing the mark would not have served a lost disk or a successor. A liar's list has no effect while the others make a read, and else it only slows lookups.

**Test.** `ProvisionalAnswerTest.restartsOfSingleReplicasKeepAnswersProvisional`, also with one erased disk.

On router processes, 16 and 19 of 36 answers were stale before, and none in 2 runs after.

**Cost.** The slower lookups of provisional answers outlast a rolling restart, until the missing replica returns or is removed. The coverage has an optional last list, which earlier builds refuse.
