# Bug 105: A founder that has run alone once keeps a majority of the founders from starting the network

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

Founders run `join` in any order, and a network needs 3 founders and 4 reachable routers (`docs/operations.md`). `docs/guarantees.md` counts a replica
that restarts while a third of its group is missing as faulty, but here it has never acknowledged a record.

## Steps

1. Create a network of 7 founders with the default settings.
2. Start the first founder alone, and stop it with SIGTERM once its API answers.
3. Start it and 3 others. Publish a service repeatedly.

## Result

In 2 of 2 runs no publish was saved in 100 s: `UNAVAILABLE`, "too few replicas answered". The first founder reported "catching up with the other replicas",
and the other 3 were healthy. In a run in which all had run alone once, none was healthy after 150 s, and all were within seconds after the last 3 founders started.

Control: without step 2, the first save came after 17 s.

## Cause

From reading: `RouterResources` consumes the `first-start` marker before the router has had a table. At the next start `ReadinessTracker` opens a restart gap,
which `CatchUpRules.isGapClosed` keeps open while a third of the group is absent. The other 3 are no save quorum, and `RemovalGuard` keeps the absent
founders for 68 minutes. A first start that fails because `api_listen` is in use consumes the marker too; that was not run.

## Fix

The marker is deleted when the router first has a table, before it can acknowledge a record (`RouterNode.runOnFirstTable`). A replica state without a table counts as a first start beside the marker.
Trusting that state without the marker was not built: a backup of `records.db` from before the founding would then pass for a new disk.

## Tests

`FounderRestartTest.restartBeforeTheFirstTableDoesNotBlockSaves` and `FirstStartMarkerTest`.

## Cost

One fsync moves from the start to the router's thread. A machine image from before the first table contains the marker; the peers' write tokens expose its restore, as before.
