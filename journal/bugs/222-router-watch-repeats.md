# Bug 222: a watch of a router delivered the unchanged record at every lookup

**Found by** a model tester, on router processes of 54e91ca0, in a recorded history. Commit b087bd41 caused it.

**How it showed.** 10 lookups gave 11 deliveries of one version, in 2 of 2 runs. A watch of a service delivered once.

**Cause.** A watch compares the bodies of equal versions. `RouterRecord` has an array as a component, so two decodings were never equal.

**Fix.** `RouterRecord` compares by value. No other body has an array.

**Test.** `WatchStateTest.deliversARouterRecordOnlyWhenItChanges`.

**Cost.** None.
