# Local storage

A floodfill confirms a record only after an fsync, and must keep answering queries meanwhile.

SQLite (WAL, `synchronous = FULL`, upserts) runs behind one writer thread. Whatever queues during one commit forms the
next, and [only a sustained rate](cpu-flat-profile.md#changes) of over 125 commits a second is delayed. An append-only log would write fewer bytes, but we would own its compaction
and recovery.

Writes of 700 bytes to 10,000 random keys, in single 2 s runs on a heavily loaded VM:

| Writes in flight | Durable writes/s |
|---|---|
| 1, so a commit each | 366 and 425 |
| 64 | 9,794 |
| 1,024 | 25,697 |

A scenario host puts all its routers in one file, a namespace each, so that they share commits and one thread. A deployed
router has two files, so that its records can be deleted without losing its version memory.

## Bytes written per store

At 7 stores a second a floodfill wrote 19 KB per record of 1 KB: 11 GB a day in system calls, and 20 to 24 GB by the kernel's `write_bytes`. A store was its own commit, followed by one or two for the
write counter and two on its observers, and each commit appends whole pages of 4 KiB.

[Batches](publish-cost.md#write-counters-in-batches) now share one commit with their counter; the writer waits 1 ms after a record for the rest. The counter and the peers' tokens are no longer written
again by their timers. With those changes, four floodfills with different page sizes took the same 464 publishes, of which nearly half were first ones with a claim:

| Page, bytes | System calls, KB per publish | `write_bytes` |
|---|---|---|
| 4,096 | 18.9 | 26.5 |
| 2,048 | 12.2 | 20.0 |
| 1,024 | 8.6 | 16.8 |
| **512** | 5.4 | 14.3 |

A router converts its files at the start. SQLite counts its checkpoint interval in pages, so we raised that to the former 4 MB.

One run of 4,200 renewals of about 900 bytes, at random times over 10 minutes, on 4 floodfills: **2.4 GB a day in system calls, and 7.5 GB by `write_bytes`.** A run of 70 s showed 1.5 and 5.8, because it had no checkpoint.
The kernel's figure misses the target of 4 GB. Each fsync dirties a page of 4 KiB, and a store still has 1.7 of them (calculated), of which two thirds are observers' tokens. Only longer batches or fewer observers remove those.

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

## An independent check of the conversion and the batches

All on real processes, one run each. [Bug 920](bugs/920-reduced-heap.md) has the runs with small heaps.

| Check | Result |
|---|---|
| `SIGKILL` at 14 calls of `fsync` or `ftruncate` in the conversion of a directory that a killed `604155f5` had left | The next start had all 318 rows of records, retirements and registrations. |
| A directory of schema 3 on a disk with 0 to 420 KiB free, 5 cases | It started, wrote once there was space, and lost no row. A postponed conversion ran at the next start. |
| Two directories of `a3fc785` | All rows were unchanged. |
| Files after each kill and each full disk | None had the key of a withdrawn service, and every database file was private. The journals are in the data directory. |
| An upgrade of a whole network, then a restore of a backup from before it, from `604155f5` and from schema 3 | 150 of 150 records were found each time, and no router reported a restored disk after the upgrade. |
| `SIGKILL` of all 4 floodfills under 24 concurrent publishers, 9 times | All 1,474 saves were found afterwards. In the 4 kills with a count of copies, each save was on at least 3 disks. |
| Full stores in heaps of 48 MiB | A new key was `BUSY`; a renewal and a retirement were saved. |
| `rollbacks` of `promise-check`, seed 7, on 3 cores | No wrong answer or lost record. On `8100fc3a` one lookup was `BUSY` inside promise 1, while restored replicas began a second catch-up as in bug 930. With that bug's fix it passed. |

Two costs remain:

- The conversion builds the new file in memory, and the process keeps that memory until it exits: 581 instead of 379 MiB resident, for a file of about 135 MB.
- After a kill in the conversion, `netdb backup` can fail with `SQLITE_READONLY_ROLLBACK` until the router has started once, because it opens the files read-only.
