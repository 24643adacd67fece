# Bug 78: after a change of `rotation_period`, live records were `NOT_FOUND`

**Found by** a model tester, on router processes.

**How it showed.** All routers stopped, got `rotation_period = "12h"` and started with their disks. 8 of 8 saved, live records were `NOT_FOUND`, confirmed.

**Cause.** A routing key depends on the epoch, and so on `rotation_period` and `rotation_spread`. The rows stayed under the former routing keys on the former
replicas, and nothing noticed the change. A larger `max_clock_skew` likewise needs a record in epochs in which it was never stored.

**Fix.** `SettingsHistory` notices the change. `RecordLoader` indexes each record under its current routing keys, and `RecordMigration` copies a floodfill's range from
all other floodfills before it answers. It counts them by the read rule, over every region of the key space, because any region may hold the former replicas of a key.

**Tests.** `ChangedSettingsTest` has 48 floodfills, so that the replicas differ: each duration, a second restart, the return to the former file, stopped and erased floodfills,
all former replicas stopped, and one mistyped file. `ChangedTimeTest.changedRotationPeriodDeniesNoRecord` was the expected failure.

**Cost.** One new request, `MIGRATION`, and one row in `state.db`. After such a change each floodfill has one session with every other, and holds the records of its
former and its new range for a retention. While floodfills that make a save of any key are missing, the whole network is unavailable, for at most the longest retention.
Among over 512 floodfills the sessions evict the remembered write counters until the next periodic sessions.

**Measured.** In one simulation of 300 floodfills, of which 15 stayed down, every migration had ended 10 s after the start. 19 of 20 records were found. The other was `UNAVAILABLE`:
3 of its 8 new closest were down, which blocks the catch-up after any restart. Nothing larger was run.

**Rejected without a trial.**

| Option | Why not |
|---|---|
| Refuse lookups of absent keys for a retention | A service's first publish needs such a lookup, so every service would be dark for up to 68 minutes. |
| Readers keep the former schedule until a time that polls state | Three liars in a poll of five could make a reader ask for the wrong routing key. |
| State the former settings in the network file | An operator who only edits the value would still get wrong answers. |
| Rewrite the rows at the start | A mistyped file would change the disk. |
