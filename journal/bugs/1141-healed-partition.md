# Bug 1141: calls fail after a partition heals on busy processors (open)

**Found by** a model that ran `store-surge.toml` on two real cores: [1, 18 and 112 violations](../overload-on-sockets.md). That was not run again.

**Cause.** On sockets, [reconciliation's scans](../repair-pacing.md) take the cores, and the simulator charges nothing for those. A small simulation with costlier datagrams shows a second cause:
the separated side's services all publish again while the floodfills repair, and [wait as after a surge](1121-publish-backlog.md).

**Attempts.** Calls that began in the 20 s after the healing, in one run each:

| Variant | Failed lookups | Failed publishes |
|---|---|---|
| Unchanged | 0 | 33 of 169 |
| Publishes are not deferred | 310 | 517 of 573 |
| A replica sends no second announcement of its write counter after 150 ms | 0 | 8 of 116 |

The last row would release an acknowledgment with two observers asked instead of four. It trades a wrong answer after a restore (bug 22) for availability, so we rejected it.

**Test.** `BacklogRecoveryTest.callsSucceedAfterAPartitionHasHealed`, expected to fail.
