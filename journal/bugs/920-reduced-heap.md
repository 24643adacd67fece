# Bug 920: a floodfill restarts with a smaller heap than its data needs (partly fixed)

An independent check of [the store's limits](../store-capacity.md) wrote rows into a floodfill's database, and started the real process with several heaps. One run each:

| Rows | Heap, MiB | Before | With the fix |
|---|---|---|---|
| 36,000 records and 10,000 retirements of 4 KiB | 256 | Runs; 227 MiB live | Not run |
| The same | 128 and 64 | `OutOfMemoryError` at the start | Runs; 115 and 53 MiB live |
| 80,000 records of 400 to 1,200 bytes, and their claims | 256, 128, 96 and 64 | Runs | Not run |
| The same | 40, after a run with 64 | Runs; 34 MiB live | Not run |
| The same | 40, after a run with 256 | `OutOfMemoryError` at the start | Not run; the fix does not concern it |

## Fixed

The limit on retirements followed the heap, but the start loaded every row. Now it leaves the newest on the disk while they exceed both the count and the bytes that the count stands for. A limit on the count alone
would hide small retirements that fit. A store above its count also evicted its newest entry after each replacement, which was the replacement itself. `RetirementStoreTest` has both cases.

## Open

- Each row that does not fit still takes about 64 bytes, and the start reads the load times of all the previous run's rows. With 160,000 rows that is about 23 MB (calculated).
- Rows that do not fit make the disk count as lost, and a later start with a larger heap does not undo that. With all 4 floodfills of a network reduced from 48 to 40 MiB, 32 of 32 lookups were `UNAVAILABLE`,
  and again with 64 MiB, when all rows were loaded. We did not wait for the retention, which ends that state in [bug 1153](1153-refusals-that-safety-requires.md).
