# Bug 104: A cleanly stopped router cannot start on a full disk, and its services lapse

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

A registered service is republished after a restart (`docs/cli.md`), and on a full disk a router is unhealthy and recovers by itself (`docs/operations.md`).

## Steps

1. Found a network of 4 floodfills and a relay, with `service_lifetime = "30s"` and `max_clock_skew = "5s"`.
2. Start a router whose data directory is on a tmpfs of 4 MiB, and register a service.
3. Fill the file system, stop the router with SIGTERM, fill the space that this has freed, and start it.

## Result

In 3 of 3 starts `join` exited with 2: "cannot open records.db: [SQLITE_IOERR_SHMSIZE]". In the 2 runs that looked it up, the service was `NOT_FOUND` 45 s later.

Control: a router that kept running on the full disk kept its service `FOUND`.

## Cause

A clean close deletes the `-shm` and `-wal` files. `SqliteSchema.openConnection` opens in WAL mode, which must allocate the `-shm` file even to read,
and `RouterResources` treats that failure as fatal. The router here is no floodfill, and has no use for the `records.db` that stops it.

## Test

`FullDiskStartTest`. Mounting a file system needs privileges, so it prevents the allocation with dangling links.

## Fix

If the `-shm` file cannot be allocated, SQLite keeps that index in memory (`vfs=unix-excl`). If neither the temporary directory nor the data directory
takes SQLite's native library, `/dev/shm` does.

A reserve file that the start deletes was rejected: where a file system reserves blocks for root, freed space need not become available.

## Cost

Until the next restart, no other process can open those databases.
