# Bug 520: publishes fail after most floodfills undo a backward clock step (open)

**Found by** random scenarios. [The first seeds](../unpinned-tests.md) were not traced, and pass now. Seed 40000012 fails with 4 of 4 salts, by 13 to 16 publishes.

**Cause in that seed.** 12 of 32 floodfills are paused for 35 s. 19 s after their return, nearly all clocks step forward by 50 s, which counts as a suspend. Their own probes renew the majority lease (R15) only after 30 s without either.
So it has aged by both, which with this seed's short lifetime makes it read-only. Each poll then starts a count that could renew it, and in the trace of 4 floodfills every count failed. The likely reason is that the peers
have prepared the removal of the 12, and do not vouch for them. 9 to 11 floodfills refuse stores until their probes renew the lease, 30 s after the step.

**No fix was built.** The lease keeps a removed minority from acknowledging stores, and a step cannot be told from a suspend when it happens. A shorter wait changes R15.

Seed 41000076 fails lookups too, by 6 to 25 violations with 4 of 4 salts. A step of 15 minutes is undone 3 s before a partition of 13 of its 32 floodfills ends. It was not traced.

**Test.** `ExplorationRegressionTest.publishAfterAPauseAndAnUndoneStepIsSaved`, expected to fail.
