# Random scenarios with shared clock steps, rollbacks and retired keys

## Problem

10,000 seeds had no wrong answer on commit 153d6e8, although it lost records and gave stale answers on real processes. No pattern
stepped more than one floodfill's clock at a time, every old disk dated from the warmup, and no service changed its delegation.
The checker would have missed some of it too: a floodfill could delete whatever had expired by its own clock, and a rollback
excused any answer while fewer than a third of all floodfills ran.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Which seeds | A quarter of those above 256, taken from the first eight patterns, which had no failing seed. | A new modulus: every recorded seed would name another scenario. |
| A save just before a crash | A `retire` event of 1 ms, whose end makes the service publish. | Waiting for a random publish, which rarely falls between a backup and a crash seconds later. |
| Clocks | One pattern for a minority of the floodfills and one for half or more. | One pattern for any number. It was first, but the failures under a majority hid the others. |
| Rollback excuse | It also needs fewer than a third of each group to hold the record at the restart. | Removing it: if all but 2 of 8 roll back and those 2 are paused, no router can know. |
| Assertions | The command enables them on its class loader. No core class is initialized before that. | `-ea` in the launcher, which `java -jar` bypasses. |

The stricter checker also fails seed 24, a lost-disk scenario that the old excuse had passed with 77 stale answers.

## Failing seeds

From seed 257, with `scenario explore --pattern`. A seed can count in several columns.

| Pattern | On 153d6e8: seeds | Wrong answer | Lost record | On the first fixes (2452f5a): seeds | Wrong answer | Lost record | Failed call |
|---|---|---|---|---|---|---|---|
| `SHARED_CLOCK_STEP` | 20 | 8 | 9 | 30 | 0 | 0 | 4 |
| `MAJORITY_CLOCK_STEP` | 20 | 17 | 16 | 30 | 19 | 0 | 23 |
| `ROLLBACK` | 40 | 12 | 0 | 60 | 0 | 0 | 0 |
| `RETIRED_KEY` | 20 | 12 | 0 | 30 | 3 | 0 | 3 |
| `LAPSED_SERVICE` | 20 | 3 | 0 | 30 | 0 | 0 | 0 |
| `COMBINED` | 40 | 10 | 2 | 60 | 5 | 0 | 5 |

The wrong answers that the first fixes left:

| Seeds | Cause |
|---|---|
| 362, 459, 527, 683, 874, 1066 | `SAVED` for a retired key. Of two overlapping publishes, the one with the lower version took each "I hold a newer version" for a confirmation, although that version was another delegation's. |
| 431, 843 | `NOT_FOUND` up to 50 s early, by a wall time that was ahead of a right system clock. In 431 it was the median of 3 replies, 2 of them wrong. |
| Majority steps | The floodfills' wrong time becomes the network's, and readers and publishers expire and date records by it. |

On 64d3a71, 140 seeds from 257 of the five patterns other than `MAJORITY_CLOCK_STEP` have no lost record, 5 seeds with failed calls and 3 with
wrong answers: 431, 843 and 362. In 362, replicas that have not caught up show the retired key's own next version, which counts as a confirmation.

## Wrong guesses in the checker

- A record that a clock 15 minutes behind had signed a second ago counted as expired, also for a reader with the same clock. The checker
  now measures its age in true time too.
- A failed publish that signs again skips 32 versions when it may change the authorized clients. The checker allowed only the next
  version, and reported one that the owner had not published (seed 2104).

## Cost

A seed takes 3.5 to 4 core-seconds in runs of 160 seeds, compilation included. The JFR profile is flat: the core has 82% of the samples and
the testbed 18%, of which the checker has 2% and the largest method, the stand-in checksum, 2%. So the testbed's code was left alone. The core's
largest items are `ReadinessTracker.evaluateProgress` (13%, callees included) and the stream in `OriginTunnel.getRelayKeys` (5%).

The launcher's heap limit, 70% of 125 GiB, disabled compressed pointers and let the young generation grow without need. Each row is one
pair of simultaneous runs with 3 threads on a busy machine. The results of the second pair were compared, and are identical.

| Options | Seeds | CPU seconds | Resident GB |
|---|---|---|---|
| A young generation of 256 MiB and one collector thread per worker | 64 | 332 to 316 | 14.1 to 2.4 |
| The same, and a heap of 4 GiB | 160 | 600 to 554 | 13.8 to 2.4 |
