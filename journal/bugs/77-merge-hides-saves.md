# Bug 77: a merge hid the smaller side's saves

**Found by** a model tester. Sides of 5 and 3 floodfills removed each other, saved records, and merged. On `0f8ccf8b`, 563 of 1,152 lookups were then `NOT_FOUND`.

**Cause.** The smaller side adopted the other roster without a handover, so no replica had a gap for its records.

**Fix and cost.** Those of [bug 20](20-sides-never-merge.md). The smaller side keeps the whole table, and has stopped acknowledging before it is removed. What it has saved until then is
covered by its successors' gaps (R7).

**Test.** `DepartureTest.sidesOfALongPartitionMergeAgain` and `SplitTest.minorityStopsAnsweringBeforeItsRemovalAlsoAcrossARestart`. The script required that both sides remove each other. Its replacement does not, and has 0 of 608 lookups `NOT_FOUND`.
