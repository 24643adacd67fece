# Bug 10: after an upgrade, a reader denied a live record

**Found by** a model tester, on router processes.

**How it showed.** A reader saw a delegated key's withdrawal on 153d6e8. After the upgrade and a retention, the master key resumed the
service. That reader got a confirmed `NOT_FOUND` in 20 of 20 lookups.

**Cause.** 153d6e8 stored a withdrawal without its expiry. `VersionMemory` let no lower version follow such a row, and the lookup reported
its refusal as `NOT_FOUND`.

**Fix.** The row was written before the router's start, so the withdrawal expires at most a lifetime and a skew after it. That bound
takes the place of the expiry. Rows are masked, so it cannot be stored at the start; the first lookup that refuses a live record stores
it, and restarts then do not postpone it. Until a record is dated after the bound, the answer is `UNAVAILABLE`. The next record that such a
row's identity receives also makes the row's retirement of earlier delegations permanent.

**Tests.** `VersionMemoryTest.withdrawalRowWithoutExpiry…` (two tests), and `DelegationTest.readerDoesNotDenyALiveRecordBelowAnExpiredVersion`.

**Cost.** If the service resumes with a lower version within 13 minutes of that reader's upgrade, the reader gets `UNAVAILABLE` until the
first renewal after them. No format changes.

**Not possible.** A row of 153d6e8 whose key is not looked up within its retention cannot be migrated, because its mask needs the key. That
release deletes the rows of retired delegations if it is run again.
