# Bug 463: replicas that return just after a delayed removal refuse readers that still list them (open)

**Found by** the history checker, as one `lookup_availability` in seed 1489 on 94b0f460 and 5a76ab4b. The seed passes on 61c2c3a4. It was not shown on router processes.

**How it showed.** All 13 replicas of a key, of 41 floodfills, were paused for 143 s. Their removal came only at about the time at which they resumed. A lookup that began 13 s later got `NOT_READY` from all 13 in 10 attempts.
Its reader learned of the removal from its regular poll at the lookup's deadline.

**Cause.** A removed floodfill answers in its former range for 60 s, for readers whose tables lag. It does not if its own table was over 120 s old, because it takes that table for obsolete. If the removal was delayed, readers still use it for up to 25 s.

| Option | Why not |
|---|---|
| Answer in the former range after any absence | The floodfill does not know when it was removed. If that was long ago, a reader whose old table the returning floodfills confirm would get stale answers (R15). |
| Tell it the time of the removal | It needs a new field, and a majority for that time. |
| The reader polls when all replicas refuse | The direct poll would link its address to the lookup (R12). |

None of these was built.

**Test.** `ReturnAfterRemovalTest` is expected to fail: all 12 readers get `UNAVAILABLE`. With a silent third for 40 s instead of 100, all find the record.

That test failed as expected with all of 10 salts. The routers' tables in seed 1489 [show this trigger](../unpinned-tests.md#random-scenarios).
