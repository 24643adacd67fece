# Bug 490: the fix of bug 330 holds a removal for good in a table of 4

**Found by** a model tester, on real processes. It is a regression from [bug 330](330-partial-removal-keeps-minority-serving.md), and was in no release.

**Steps.** Of 4 floodfills, A crashes. B crashes for good 0.7 s before the slot of A's removal, and A restarts 2 s after that slot.
A never served again, and every publish failed, also after the loss timeout. At 61c2c3a4, publishes succeeded after 97 s.

**Cause.** B is a third of the [reduced table](../../docs/protocol/membership.md#agreement) of 3, so its removal was held, and that of A was not withdrawn. The loss timeout needed 3 reachable members of that table, and never started.
With 2 silent members of 7 or 8, the same rule delayed the recovery until the loss timeout.

**Fix.** The reduced table holds a removal only if the silent members could serve in it (`TableReachability.maySilentMembersServe`). The preparation, the count of confirmations and both steps after a loss use that rule.
The thresholds of the full table are unchanged.

| Silent members of the reduced table | Behind a partition, in the simulation | Held |
|---|---|---|
| 1 of 2 or 3 | Its polls fail, so it stops answering within 120 s. | No |
| 2 of 5 or 6 | They make no read, and stopped answering within 120 s. | No |
| 3 of 7 to 9 | They make no read, but can keep their table current. | Until the loss timeout |
| Half, and at least 2 | They read, and renew their majority lease. | Until they return, or the operators declare a recovery |

Exempting every side that makes no read was considered, and not built: 3 of 9 would confirm their old table after their removal, and by reading one more floodfill beside them would make a read.

**Tests.** `PartialRemovalTest.minorityThatCannotServeIsRemovedWithoutTheLossTimeout` fails in all 4 cases without the fix. `minorityOfASmallTableIsNotRemovedWhileItServes` covers the sizes that stay held.

On real processes, publishes succeeded again 96 s after the restart of A, and B was removed by 117 s. With a withdrawn removal, B was removed 83 s after its crash.

A simulated sweep compared the recovery with that of 61c2c3a4: 4 to 8 floodfills, 1 or 2 removals that are pending, withdrawn or of opted-out members, 3 crash offsets and 2 return times.
It differs only where the crashed floodfills are half of the reduced table, such as 2 of 5 or 3 of 7 with one removal. 61c2c3a4 removes those after the loss timeout, although they may be serving.

**Cost.** None beyond that of bug 330.
