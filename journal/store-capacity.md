# How much a floodfill holds

## Problem

With 1.5 million services on 2,500 floodfills, the fullest senior holds [25,000 to 37,000 records](full-size-simulation.md), and as many claims in the first 25 minutes.
The limit was 20,000 keys, with proof of work from 10,000. It also counted only keys: a floodfill with a heap of 40 MiB died after 6,700 records of 4 KiB, and at every start from then on.

## Records stay in the heap

We expected to move them to the disk. A real process with the shipped heap of 256 MiB showed no need. Rows were written into the databases of two of three founders, which then started. One run each:

| Rows | Loaded | Live heap | Resident | Start until the API answers | 40 publishes of new keys |
|---|---|---|---|---|---|
| 37,000 records of 400 to 1,200 bytes, and their claims | All | 86 MiB | 231 to 245 MiB | 8 s | Saved, without proof of work |
| 60,000 records of 4,100 bytes | 39,766 | 201 MiB | 362 to 367 MiB | 8 s | `BUSY`; no process exited |

An entry takes about 570 bytes besides its record. Our first estimate of 700 put the first row just above half of the limit, and every publish paid. That row still has only about 4% to spare,
until its claims expire. The start verifies every signature.

## The limits

[The protocol](../docs/protocol/overload.md#store-limits) states them. The limit on bytes follows the heap, so that no setting can contradict it.

| Case | Rule | Rejected |
|---|---|---|
| A query does not show its record's size, so cheap small records could later grow to 4 KiB for free | Growth beyond 1 KiB pays after the upload, and needs as many listers as a new key in reconciliation. Keys count as at least 2 KiB. | A price on any growth: on a full store an honest service could not add an entry point. |
| Renewals of a full store need room in the next epoch | New keys stop at 96.5% of the bytes. That covers rotations that are spread over the day. | |
| The rows exceed the heap at the start | The rest stays on the disk, and the floodfill counts its disk as lost, so it denies none of those keys. | Deleting them breaks R9. Refusing to start is the crash loop again. |
| Retirements are in the heap too | Their limit of 10,000 shrinks with a heap below 256 MiB. | |

The second row above ran with a limit of 180 MiB. With 10,000 retirements of 4 KiB beside it, that would have filled the heap, so the limit is now 168 MiB, with the same room for new keys. That leaves about 10 MiB
(calculated, not run). Several routers in one JVM each assume the whole heap.

## Work that grew with the store

| Found | Change | Gain |
|---|---|---|
| Reconciliation digests took 3.5% of all CPU time at 60 services per floodfill, in cache misses of a tree | One array in commit order replaces three trees (`CommitLog`). | Not measured by itself |
| After the loss of a tenth, listings were 25 datagrams per publish for 170 s, or 5.6 MB per floodfill. A larger range restarted each session, and with thousands of keys all 16 digests differ. | The session states what it has copied, and the peer lists only the rest. | `CatchUpListingTest`: 1,263 listed versions instead of 4,273. Not measured again at that density. |

More digests were rejected without a trial: stores in flight make about 15 of them differ on a senior, so it would need hundreds.

## Runs

One run each. The first two rows are parts of `million-services.toml`, with its load per floodfill, its silent floodfills and its crash of a tenth.

| Scenario | Floodfills; services | Failed lookups | Failed publishes | Lookup p99, ms: peak; after the crash | Checker |
|---|---|---|---|---|---|
| One host's share, on sockets, 90 s | 20; 7,812 | 0 of 28,081 | 0 of 13,393 | 819; 1,409 | Passed |
| A twenty-fifth, simulated | 100; 40,000 | 0 of 383,437 | 0 of 23,855 | 668; 885 | Passed |
| 600 services per floodfill, simulated; 36 publishes had failed in its setup | 250; 150,000 | 0 of 499,069 | 0 of 256,230 | 643 | Passed |
| A fifth of that, all keys rotating at once, simulated | 50; 30,000 | 0 of 100,589 | 0 of 52,826 | | Ran out of its heap of 4 GB |
| `million-services-slice.toml`, simulated: a quarter of the floodfills crash | 500; 50,000 | 4,756 of 314,311 | 7,728 of 79,833, with retries | | Not finished |

In the last row no call fails before the crash. Then about 2% of the lookups fail, and still 1.7% after 110 s; failed publishes are retried, and rise to 90 a second. We did not trace this. Keys that have
lost their quorum would explain it, since they stay unavailable until the removals.

Publishes are slow after the crash: the p99 of the whole run is 5.5 s in the second row, where a fifth of all saves are unconfirmed.

The host's process took 0.9 cores in the setup and 0.8 at the peak, with 0.5 GB of live heap. With 2.08 million synthetic publishes, the hosts' files have 62 MiB in all, `merge-publishes` takes 11 s, and
`check-host` 65 s of CPU time and 1.9 GB before its own lookups. A simulation needs far more, since every replica holds its own copy: 150,000 services filled an old generation of 6 GB.

## Admission and repetition in reconciliation

The requester ignores the records of another network, and skips future-dated ones. Above 75% of its [limits](../docs/protocol/overload.md#store-limits) it takes a new key or a larger record only once 3 peers
have listed it (f + 1 in a small network), and above 90% only in a catch-up or once those peers make a save.

A request is repeated every 1.5 s while its earlier attempt waits for 3 s. The session fails after 2 attempts, or 6 once the peer has
replied in it, and if the log ID changes between a listing and its fetch. Sessions also run while the table is unconfirmed.

## Limits of the record store

A record or a claim counts as its size plus 600 bytes, and more for a term or a delegation (`StoreLimits`). Together they never exceed 70% of the heap above 16 MiB, which is 168 MiB by default.

| State | From | Refused with `BUSY` |
|---|---|---|
| Full | 96.5% of those bytes, one key per 2 KiB of that, or `max_record_count` keys | New keys. A held record's claim and its next epoch are none. |
| At the limit | All of those bytes | Everything but a version that is no larger than the one it replaces |

A floodfill that starts with more rows than fit leaves the rest on its disk for their retention, and catches up as if it had lost them.
It takes one retirement per 17,000 of those bytes, up to 10,000. At a start, the newest that exceed about 30% of those bytes stay on its disk, unused.
