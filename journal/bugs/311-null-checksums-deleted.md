# Bug 311: a `state.db` that 54e91ca0 migrated only in part loses all its rows

Found by a model tester, on unchanged router processes of 55ad69ea. It is a regression of the last fix of [bug 161](161-index-bit-flip.md).

**Promise.** Registered services and options outlast restarts and upgrades (`docs/cli.md`, `CHANGELOG.md`).

**Steps.**

1. On 0f8ccf8b, register 120 services on a host whose data directory is on a tmpfs. Stop it, and leave 80 KiB free.
2. Start 54e91ca0. It exits with `SQLITE_FULL`, which is bug 166.
3. Free the space, and start this build.

**Result.** In 2 of 2 runs, the router deleted every row as damaged: all 120 registrations with their keys, and the remembered versions. One run had options, which were lost too.
It writes `services.lost`, but keeps no copy. If 54e91ca0 runs in step 3, all 120 remain. By the code, a kill of 54e91ca0 at the same point has the same effect.

**Cause.** 54e91ca0 commits schema version 2 with `NULL` checksums, and computes them in a second transaction. This build counts `NULL` as damage, but has the same
schema version, so its migration does not mark those rows.

**Test.** `UnfinishedMigrationTest.rowsThatAnEarlierBuildMigratedWithoutChecksumsAreKept`.

**Fix.** The schema has version 3, and the migration from version 2 marks those rows too. Taking a file with only `NULL` checksums for an unfinished one was rejected: on a full disk
it could not be marked, and would get other rows later.

**Cost.** Builds with version 2 refuse the files.
