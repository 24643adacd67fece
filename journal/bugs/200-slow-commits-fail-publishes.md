# Bug 200: slow disks failed publishes

**Found by** a model tester, on router processes. The [fix of bug 22](22-restores-and-lost-copies.md) caused it.

**How it showed.** With an fsync of 700 ms on 4 floodfills and 2 publishes a second, 20 of 30 publishes failed, and all 30 with one of 2 s. None had failed before.

**Cause.** The write counter was raised only after the record's commit, so an acknowledgment waited for two commits, each behind a running one. A retry
waited for yet another commit whenever any other record had been written since.

**Fix.** The counter's write now follows the start of the record's write, and usually shares its commit. The database keeps their order, so a disk with that
counter still has the record. A floodfill remembers which of its last 4,096 versions it has announced, and acknowledges a retry at once.

On router processes, none of 30 publishes failed with either fsync, in one run each. The slowest took 1.6 and 7.7 s.

**Rejected without a trial.** A timeout on the counter's commit would leave saves on slow disks unannounced. Announcing a counter before its commit would make
a power loss look like a rollback of every replica.

**Test.** `SlowCommitTest`.

**Cost.** A record that arrives only by a flood is announced too. At most 4,096 acknowledgments wait; a floodfill drops further ones, and their publishers retry.
