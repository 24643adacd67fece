# Bug 421: floodfills that restarted in turn copied expired records back from each other

**Found by** a model tester, on router processes of 61c2c3a4. The fix of [1123](1123-restarts-delete-nothing.md) was incomplete. It cost space, and gave no wrong answer.

**How it showed.** 4 floodfills with a retention of 150 s restarted every 28 to 48 s. After 8 retentions all of them held 3 of 5 records. With one restarting floodfill, the rows were gone after 203 s.

**Causes.**

1. A catch-up copies an obsolete record with the rest of the peer's retention, but that limit was only in memory. The next start gave the copy a whole retention.
2. A record whose retention had ended was still copied until the holder's next sweep, and the copy stayed until the copier's. Restarts less than 30 s apart passed it on without end.

**Fix.** `RecordAges` stores each such copy's deletion time at the next sweep. A copy without any retention left is not written. The first attempt fixed only the first cause, and the tester's test still failed.

The deletion times are by routing key and version, not by version as the load times are. A peer's word must not shorten the retention of a version that is acknowledged under another routing key.

**Tests.** `ExpiredRecordCirculationTest` has one test for each cause.

**Cost.** A row in `state.db` with 16 bytes per obsolete copy, which earlier releases ignore.

**Not covered.** A run of under 30 s has no sweep, so its copies get a whole retention at the next start. By the tester's reading, earlier network settings and rows without an index still expire by the time of one run.
