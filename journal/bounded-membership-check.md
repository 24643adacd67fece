# An independent check of the membership budget

The check ran the simulator with 150 to 1,000 floodfills, 200 services that republish every 120 s, and 20 lookups a second. Each scenario had one seed.
No run had a wrong or stale answer, or a save without its quorum.

| Faults | Floodfills | Violations |
|---|---|---|
| Partitions of 30%, 33%, 35% and 50% of all routers for 280 s | 150 | 0 |
| A crash of 60% and of 45% for 240 s | 150; 1,000 | 0 |
| Pauses of 60 to 150 s | 150; 320 | 0 |
| A pause of all for 55 s; 15% loss; uplinks from 16 KB/s; 10% false rosters; 75 joins; 5% churn | 150 | 0 |
| Partitions of 20% to 30% that heal | 150 to 600 | 5 to 71, see below |

## A removed side stayed cut off after the partition

Calls of the smaller side's floodfills failed for up to 45 s after the partition had healed. A floodfill cleared its suspects one probe at a time, at the
lowest weight of the budget, and its census omitted them. Once it had adopted the table without its own side, the suspects were most of that table, and cut it off again.

| Change, each with those above it | 320 floodfills | 600 |
|---|---|---|
| Before the budget (`e02cbef9`) | 0 | 0 |
| With the budget | 15 | 40 |
| The census includes the suspects while they are over two thirds, and a proof supersedes earlier silence | 9 | not run |
| It omits them again only by the replies to later draws, and includes them after an expedited probe is answered | 0 | 80 |
| Expedited probes wait in the class of the counts | 0 | 0 |

The figures are violations after 30% of all routers were cut off for 130 s. With the last change, all 180 floodfills of the 600 stopped being cut off 3 to 9 s after the heal.

Two guesses were wrong:

- The replies that ended the inclusion were from before the heal, so it ended just when it was needed.
- A side of 600 has not found two thirds silent after 130 s. Unverified reports filled the queue of the suspects' probes, so no expedited probe was sent.

`LargeTableTest.removedSideIsWritableSoonAfterThePartitionHeals` fails without these changes. It does not cover the full queue.

## Open

Among 600 floodfills, 78 publishes still failed in the minute after the heal, against 5 before the budget. The checker excuses them. The cause is not traced:
removals end later now, and saves count in the previous table for another 60 s. Hosts also retry more often than they did.
