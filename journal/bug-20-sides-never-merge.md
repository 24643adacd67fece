# Bug 20: the sides of a long partition never merged

**Found by** the model tester `core`; the case of a restarted side was a documented limit. On `0f8ccf8b`, three sides of 3 still had three tables 420 s after the partition had healed,
with all routers healthy. After a restart of the smaller of two sides, 20 of 20 lookups of the other's saves were `NOT_FOUND`.

**Cause.** After the longest retention, any 3 floodfills removed all others. The merge assumed two sides, and was kept only in memory.

**Fix.** Only more than half of a table removes the rest, 180 s after the longest retention (`RemovalGuard`). By then a minority has stopped confirming its table
(`MajorityLease`). Its downtime counts, and only an exact count renews an expired lease (`QuorumProbe`), because a minority is most of a poll's sample now and then. So at most one
side changes its table, and the others adopt that by ordinary polls. The merge is deleted. A better one was not built: until it ran, the sides would still deny each other's saves.

Operators declare a loss of half or more with `[recovery]` in the network file. It names the survivors and a time instead of the lost floodfills, so it is
short, can stay in the file, and lets a lost floodfill join again.

**Tests.** `SplitTest.threeSidesKeepOneTableAndReportTheSplit` and `minorityStopsAnsweringBeforeItsRemovalAlsoAcrossARestart`;
`MembershipChangeTest.survivorsServeAgainAfterARecoveryAndLostFloodfillsRejoin`. Two tests of `DepartureTest`, and both scripts, required that a minority removes the majority, and
were replaced. The replacements find 6 of 6 and 20 of 20 records after the partition.

**Cost.** The network no longer recovers by itself from losing half of its floodfills for good. Fewer than half stop answering after 68 minutes. A lost third is removed after 71 minutes instead of 68.
A floodfill writes one more row every 8.5 minutes. The floodfills of an expired minority vote *stale*, which lowers the share of a poll that liars on that side need from half to over a third.
