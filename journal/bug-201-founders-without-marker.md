# Bug 201: founders that 0.1.0 created, and that never ran, cannot found a network

**Found by** a model tester, on router processes at 21f3c0bf. A regression of the fix of bug 22.

**Promise.** The changelog's upgrade steps say that such founders answer once all of them have started. `docs/configuration.md` says the same of a missing `first-start`.

**Steps.** Run `init` for 3 founders and 2 relays, and `create-network`, with 0.1.0. Start all five with the current build.

**Result.** In 2 of 2 runs the founders were still catching up after 50 and 60 s, and all 4 publishes were `UNAVAILABLE`. By the code, services fail for 13 minutes
and the founders are unhealthy for 68. At 0f8ccf8b and 60298f87 all were healthy within 21 s and saved every record. So does the current build after its own `init`,
or if each founder's router key is written to its `first-start` before the start.

**Cause.** Without the marker a founder takes its empty store for an erased one, and `GapEvaluator` no longer closes a gap if no replica has kept its records.

**Test.** None. The state is that of erased founders, for which `CatchUpTest.networkWhoseDisksAreAllErasedStartsAfterTheLongestRetention` requires the wait.
The upgrade step could have the operator write the marker.
