# Bug 20: the sides of a long partition never merged

**Found by** a model tester; the case of a restarted side was a documented limit. On `0f8ccf8b`, three sides of 3 still had three tables 420 s after the partition had healed,
with all routers healthy. After a restart of the smaller of two sides, 20 of 20 lookups of the other's saves were `NOT_FOUND`.

**Cause.** After the longest retention, any 3 floodfills removed all others. The merge assumed two sides, and was kept only in memory.

**Fix.** Only more than half of a table removes the rest, 180 s after the longest retention (`RemovalGuard`). By then a minority has stopped confirming its table
(`MajorityLease`). Its downtime counts, and only an exact count renews an expired lease (`QuorumProbe`), because a minority is most of a poll's sample now and then. So at most one
side changes its table, and the others adopt that by ordinary polls. The merge is deleted. A better one was not built: until it ran, the sides would still deny each other's saves.

Operators declare a loss of half or more with `[recovery]` in the network file. It names the survivors and a time instead of the lost floodfills, so it is
short, can stay in the file, and lets a lost floodfill join again.

The manual first said that other routers follow a recovery with 3 survivors. With 3 of 100, 10 simulated routers had not all done so after 300 s, because a poll needs 3 fresh votes among 15. They need the new file then.
Keeping the peers that replied for the next poll was not built: in any large outage it would lead a router to 3 liars, whom cut-off voters do not oppose.

**Tests.** `SplitTest.threeSidesKeepOneTableAndReportTheSplit` and `minorityStopsAnsweringBeforeItsRemovalAlsoAcrossARestart`;
`MembershipChangeTest.survivorsServeAgainAfterARecoveryAndLostFloodfillsRejoin`. Two tests of `DepartureTest`, and both scripts, required that a minority removes the majority, and
were replaced. The replacements find 6 of 6 and 20 of 20 records after the partition.

**Cost.** The network no longer recovers by itself from losing half of its floodfills for good. Fewer than half stop answering after 68 minutes. A lost third is removed after 71 minutes instead of 68.
A floodfill writes one more row every 8.5 minutes.

**Liars in an expired minority.** Its honest floodfills vote *stale*, and at first the stale votes were ignored once over a third were fresh, so 3 liars among 7 survivors chose the roster.
Stale votes that say *degraded* are now overruled only by more fresh ones (`SplitTest.liarsThatAreFewerThanHalfOfAnExpiredMinorityChooseNoRoster`). The flag ends with the split, so a merge is not delayed.

## Why a minority must stop answering

Take a key whose replicas are all in a minority M, and let R be the rest.

| History | What is required |
|---|---|
| 1. R crashes for good | Promise 1 asks M to keep answering for the key. |
| 2. M crashes for good | R must replace M at some time, and then save the key. Otherwise every key with a few replicas in M stays dark, and no one can join. |
| 3. A partition separates M and R | No lookup in M may miss a save in R. |

M receives the same datagrams in 3 as in 1, and R the same in 3 as in 2. So whatever M does in 1 and R does in 2 both happen in 3, where M answers from an old version after R has saved a
new one. Any protocol therefore gives up 1 or 2 after some time, or gives a wrong answer in 3. Release `0f8ccf8b` gave the wrong answer.

Giving up 2 instead was not built. It would leave the larger side, which serves more keys and more routers, without publishes for many keys until the operators act, and 2 is the
likelier history. In 1 they must act in either design, because the minority cannot save most keys. M stops only 180 s before R may remove it, which is the time to detect the loss and for tables to expire.
