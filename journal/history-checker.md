# What the history checker may know

**Problem.** The promises hold "while fewer than a third of the 8 closest are faulty". If the checker asked the routers
who is closest, a routing or membership bug would move the precondition along with the answer.

**Decision.** The checker derives routing keys with the JDK's SHA-256, orders floodfills with its own trie, and takes
faults from the plan. It shares only the epoch schedule and the codecs with the routers.

## Wrong guesses

Each of these first showed as a violation that was none. All but the last two have a test of the corrected rule.

| Assumption | What happened | Now |
|---|---|---|
| Every crypto suite hashes with SHA-256 | The simulator's stand-in did not. Promise 3 failed for every key, and promise 4 passed on 0 matched acknowledgements; the "ack before fsync" defect went undetected. | The stand-in uses SHA-256. Reports have `checked` counts, and a history whose routing keys match no save is refused. |
| A silent floodfill is gone after 120 s | Nothing is removed while a third are silent (R15). | `RemovalEstimator` restarts the wait after a mass outage. |
| A removed floodfill is a replica 5 s after it returns | Readmission takes 75 to 85 s. | A floodfill is listed, unlisted or possibly listed. Preconditions take the worst possible table. |
| Partitions can be judged one at a time | Two partitions of 6 of 23 floodfills each left no majority. | `PartitionResolver` computes components. |
| A healthy replica can be reached by every store | The publisher may be on the other side of a partition. | Promise 3 then waits for peers to catch up from. Promise 1 is unchanged. |
| An entry point that expires with its record had the default expiry | An explicit expiry was sometimes equal to it: 3 false forgeries in one run. | Bodies are compared byte for byte; the driver uses explicit expiries. |
| A floodfill loads its records when it starts | It loaded them only once a table listed it: 1,424 false losses in one run. | It loads them at start, which also lets a removed floodfill serve reconciliation. |

## Promise 4: whose acknowledgements?

| Option | Verdict |
|---|---|
| A record that disappears between two snapshots | Not built: misses a write that never reached the disk. |
| Count holders after each `SAVED` | Not built: needs all replicas on one host, and tolerates 2 false acknowledgements. |
| Log each `Stored` reply where it is sent, and compare with that floodfill's later snapshots | Chosen: exact, and local to a host. |

With snapshots only every 10 s, "ack before fsync" gave 3 violations, because catch-up and republishing repaired most
losses first. A snapshot at each restart gave 14 in the same run.

## Deliberate defects

40 routers, 16 floodfills, 20 lookups a second, when the tests were written. Every control run had 0 violations.

| Defect | Violations |
|---|---|
| First reply wins | 98 of promise 1 |
| No version memory | 96 of promise 2 |
| No catch-up | 130 of promise 3 |
| Ack before fsync | 14 of promise 4 |
| Answer before catch-up | 13 of `confirmed_read` |
| Direct lookup | 1,092 of anonymity |

"No catch-up" and "ack before fsync" violated nothing that a lookup shows, so a check of answers alone would have passed
both. "Answer before catch-up" lies outside promise 1's precondition, and only the rule for confirmed answers detects it.

## An independent reading of the preconditions

A review of the code, by a model that had not written it, found the checks of staleness, of the 10 s limit and of "2 of 8" as strict
as specified, and these allowances more generous. None has been tightened yet; the first three matter most.

| Where | What it excuses |
|---|---|
| Promise 2, `mayBeUnrecorded` | An unknown version, if any failed publish had that body; on several hosts, also after the publisher's pause or partition. |
| `FaultInterval.losesData` | Returning from any hostile mode counts as a loss of data. Three quits in sequence void promise 1 until the next save, which could hide a failure to replicate again. |
| `RemovalEstimator` | Tables count as uncertain for 125 s after a return, and `isMassOutage` counts floodfills that were removed long ago. |
| `PartitionResolver` | Readers on a side without half of the floodfills, even if they reach 6 of the 8 closest. |
| `PlanTranslator` | A new floodfill, for 25 s and twice the clock skew beyond its probation. |
| `ReplicaChecker` | A replica that missed a store, once 3 of the 8 are faulty. |
