# Bug 310: after an upgrade, a start still fails on a full or nearly full disk

Found by a model tester, on unchanged router processes of 55ad69ea. The fix of [bug 166](166-upgrade-on-full-disk.md) is incomplete.

**Promise.** A router starts on a full disk, also after an upgrade (`CHANGELOG.md`), and republishes its registered services.

**Steps.**

1. On 0f8ccf8b, register a service on a host whose data directory is on a tmpfs. Stop all routers, and fill the file system.
2. Upgrade. The host starts. Free the space, and wait until it is healthy.
3. Stop the host, fill the file system, and start the host.

**Result.** `join` exits with 2, "cannot open state.db: [SQLITE_FULL]", and the service is `NOT_FOUND` 40 s later. With free space in step 2, it starts in step 3.
The first start fails too if there is room for the migration only: with 120 registrations, at 112 and 128 KiB of free space, but not at 96 or 160.
Nothing is lost. 0f8ccf8b starts on no full disk.

**Cause.** The migration marks each row's checksum as `missing`, and only the `UPDATE` in `RowChecksums.repairRows` computes it. A failure of that statement ends the start.
After a deferred migration the marks stay until the next start, however long the router runs, so its rows are unverified for that time too.

**Test.** `UnfinishedMigrationTest.rowsAreCheckedAlthoughTheirChecksumsCannotBeWritten`. It fails the write with a lock, so a fix must also be checked on a full disk.

**Fix.** A failed write of the checksums is logged, and repeated at the next start.

**Cost.** Rows that are not written again stay unverified until then.
