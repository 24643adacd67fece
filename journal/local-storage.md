# Local storage

A floodfill confirms a record only after an fsync, and must keep answering queries meanwhile.

SQLite (WAL, `synchronous = FULL`, upserts) runs behind one writer thread. Whatever queues during one commit forms the
next, so there is no batching delay to tune. An append-only log would write fewer bytes, but we would own its compaction
and recovery.

Writes of 700 bytes to 10,000 random keys, in single 2 s runs on a heavily loaded VM:

| Writes in flight | Durable writes/s |
|---|---|
| 1, so a commit each | 366 and 425 |
| 64 | 9,794 |
| 1,024 | 25,697 |

A scenario host puts all its routers in one file, a namespace each, so that they share commits and one thread. A deployed
router has two files, so that its records can be deleted without losing its version memory.

## Failing disks

With the file size capped by `ulimit -f`, commits failed, each write's callback was told so, and smaller commits kept
succeeding in between. That disproved our first logging rule, one line per change between failing and succeeding: the
state changed every few milliseconds. Errors are now logged at most once a minute.

`Storage.delete` reports no outcome, so unregistering a service first writes an empty value and waits for that. Otherwise a
crash could bring back a service that its owner had been told was withdrawn.

## The native library

The driver unpacks SQLite into the shared temporary directory, and at each start deletes the copies that have no lock file. CI
failed once because that cleanup raced with another router's exit and logged a stack trace. Every killed router had also left 1 MB
there; we had worked around that for the devnet alone.

Unpacking into the data directory fails where it is mounted `noexec`, and silencing the logger keeps the leak. So each process
loads the library from a directory of its own, and deletes it at once.
