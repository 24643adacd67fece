# How many bandwidth classes

## Problem

Admission has 11 bandwidth classes beside 4 priorities. A review estimated that 4 or 5 classes, and one function from delay to refusal per resource, would remove 400 lines.
Besides its reservation and threshold, a class could also **yield**: stores, floods and proxies did not borrow for 2 s after a refused lookup.

## Options

Merged classes add their reservations. Membership and refusals stay separate throughout. *Upkeep* is control, replication, downloads and attestation, with a threshold of 280 ms.
All runs are simulated, and precede [free stores](store-surges.md).

| Classes | Yield | `hot-key-overload.toml`, seeds 1 to 8: failed lookups; publishes | Failed calls in 200 `UPLINK_SURGE` seeds | `LookupOverloadTest`: answers/s at 10x | `StoreOverloadTest` |
|---|---|---|---|---|---|
| 11 | yes | 28; 262 | 14,659 | 146 | passes |
| **11** | **no** | 25; 104 | 14,799 | 146 | passes |
| 7: upkeep; stores with proxies | yes | 59; 156 | 13,992 | | |
| The same | no | 102; 142 | 13,564 | 138 | passes |
| 7: replication with attestation; relay with downloads; stores with proxies and floods | no | | | 138 | promise 3 fails |
| 5: upkeep; lookups with relay; stores with proxies and floods | yes | 18; 196 | 14,330 | | |
| The same | no | 7; 192 | 15,079 | 130 | promise 3 fails |
| 5: upkeep; lookups with relay and proxies; stores with floods | no | 50; 253 | 14,553 | | |

Wherever floods share the stores' reservation, stores to single replicas outrun reconciliation, and a flood of stores drives the price to its maximum of 22 bits instead of 17.
Every merge that we ran the tests on also gave replication less spare bandwidth than `LoadControlTest` requires.

Yielding was [introduced](surge.md) for `hot-key.toml`. Without it, seeds 5, 6 and 7 fail 3, 0 and 1 lookups instead of 3, 2 and 11, and their p99 differs by under 5%.

## Decision

Yielding is deleted, with its test. The uplink's pressure is now one function of the backlog and the reservation, and the processor's refusals were already one function of its delay.

The 11 classes stay. A class is one row of a table, so six fewer would save about 12 lines. A priority is stated by the sender, whereas a class follows from the request's type, and its reservation
is what keeps strangers' traffic from displacing replication or probes.

Deleting the yielding removed 31 lines from the `overload` package's 2,243. The estimate of 400 is **missed**.
