# Bug 920: a floodfill restarts with a smaller heap than its data needs

An independent check of [the store's limits](../store-capacity.md) wrote rows into a floodfill's database, and started the real process with several heaps. One run each:

| Rows | Heap, MiB | Before | With the fix |
|---|---|---|---|
| 36,000 records and 10,000 retirements of 4 KiB | 256 | Runs; 227 MiB live | Not run |
| The same | 128 and 64 | `OutOfMemoryError` at the start | Runs; 115 and 53 MiB live |
| 80,000 records of 400 to 1,200 bytes, and their claims | 256, 128, 96 and 64 | Runs | Not run |
| The same | 40, after a run with 64 | Runs; 34 MiB live | Not run |
| The same | 40, after a run with 256 | `OutOfMemoryError` at the start | Not run; the fix does not concern it |

## Retirements

The limit on retirements followed the heap, but the start loaded every row. Now it leaves the newest on the disk while they exceed both the count and the bytes that the count stands for. A limit on the count alone
would hide small retirements that fit. A store above its count also evicted its newest entry after each replacement, which was the replacement itself. `RetirementStoreTest` has both cases.

## Records

Rows that did not fit made the disk count as lost, and a later start with a larger heap did not undo that. With all 4 floodfills of a network reduced from 48 to 40 MiB, 32 of 32 lookups were `UNAVAILABLE`,
and again with 64 MiB. Each such row also took about 64 bytes, and the start read the load times of all the previous run's rows: about 23 MB for 160,000 rows (calculated).

| Option | Verdict |
|---|---|
| Serve the loaded rows, and refuse the other keys by a fixed bitmap | Rejected by reading. A restart must catch up before it answers, which needs room for the rows that do not fit, and a source that lists them. So it would answer nothing more. |
| **Start no replica (`StoreOverflow`)** | To R7 the floodfill is stopped, so no rule changes. It answers `BUSY`, and its health names the heap that it needs. |

Rows are deleted after their retention in running time, in batches, and the replica starts once the rest fits. It gets the table of the process's start, as after any restart. The stored load times are read only up to the
number of entries that fit, which can only extend a retention.

Four router processes with 160,004 rows each, one run:

| Heap, MiB | Result |
|---|---|
| 256 | 3 of 3 lookups found |
| Then 40 | No process exits. 3 of 3 lookups are `BUSY`, and the status asks for 226 MiB. |
| Then 256 | 3 of 3 found and confirmed; 160,004 records stored |
| Then 40, left running | Healthy after 15 minutes, with the expired rows deleted; 3 of 3 found |

**Cost.** Each start decodes the rows twice. A floodfill that exceeds its limit by one row now also refuses the renewals of the keys that fit. `StoreLimitsTest` has the three cases.

**An independent check** overflowed 2 of 8 floodfill processes and saved a version. It then erased 2 others while the remaining 4 were paused, and raised the heap again. In one run, `promise-check` found no violation in 2,962 lookups and 72 publishes;
12 and 3 of them were `BUSY`. By reading, an overflowed floodfill sends no rollback proofs either, so as a last holder it is out of reach in the sense of bug 22.
