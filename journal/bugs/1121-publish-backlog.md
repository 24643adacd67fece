# Bug 1121: retried publishes keep processors full after a surge (open)

**Found by** a model that ran `hot-key.toml` on shared cores: in 1 of 3 runs, 2,350 lookups failed [up to 37 s after the surge](../overload-on-sockets.md). That was not run again.

**Reproduction.** On two simulated cores, a surge of 20 s leaves most of 1,000 services waiting to publish. The cores then save about 19 publishes a second while 8 more become due, so publishes end `BUSY` for
50 s, on both seeds that we ran. No lookup fails that begins after the surge, so the simulation shows only half of the report.

**Attempts.** Calls that began from 10 to 25 s after the surge, in one run each:

| Variant | Failed lookups | Failed publishes |
|---|---|---|
| Unchanged | 0 | 654 of 1,068 |
| Publishes are not [deferred](../deferred-publishes.md) | 1,802 | 939 of 1,059 |
| A replica sends no second announcement of its write counter after 150 ms | 0 | 590 of 1,041 |

Deferral is what keeps the backlog from failing lookups. The last row gains little, and weakens the fix of bug 22. The backlog drains sooner only if a publish costs less.

**Test.** `BacklogRecoveryTest.callsSucceedTenSecondsAfterASurge`, expected to fail for publishes. It also requires that no lookup fails.
