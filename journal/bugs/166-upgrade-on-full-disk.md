# Bug 166: The first start after an upgrade fails on a full disk, and its services lapse

Found by a model tester, on unchanged router processes.

## Promise

A router starts on a full disk (`CHANGELOG.md`), and republishes its registered services after a restart (`docs/cli.md`).

## Steps

1. On 0f8ccf8b, start a host whose data directory is on a tmpfs of 4 MiB, and register a service.
2. Stop all routers, fill the file system, and start all of them on this release.

## Result

`join` exits with 2: "cannot open records.db: [SQLITE_FULL]". The service is `NOT_FOUND` 35 s later. This showed in 2 of 2 runs, and in 1 of 1 with a corrupt
`records.db` in place of the upgrade. The host is no floodfill, and has no use for that file. With free space it starts, and has lost nothing.
It is a variant of bug 104; 0f8ccf8b starts on no full disk.

Control: without the upgrade, the host starts on the full disk and the service is `FOUND`.

## Cause

`SqliteSchema.openConnection` must commit the migration, or the schema of a new file, and `RowChecksums.repairRows` must write the missing checksums.
Each failure ends the start. The renamed `records.db.corrupt` keeps its space.

## Test

`UpgradeFaultTest.startsAlthoughTheMigrationCannotBeWritten`. It fails the writes with another connection's lock, so a fix must also be checked on a full disk.

## Fix

A migration that fails for lack of space no longer ends the start. The router reads the file in its old schema, or an empty one as having no rows, and its writer
repeats the migration before its first commit. Until then writes fail, and health says so, as on any full disk.

## Cost

Rows of `state.db` are not verified in a start that cannot migrate them.
