# Bug 45: a full version memory failed every identity's lookups of new keys

**Found by** a model tester, on router processes.

**How it showed.** After 200,000 pairs of identity and key, all further lookups were `UNAVAILABLE` for a disk failure, also after a restart.

**Cause.** One limit applied to all identities, and was below the 210,000 records of the largest planned network. Each start gave every entry the
longest retention anew. A full table was reported as a failed write, which a service's signer ignored.

**Fix.** `VersionTable` holds 360,000 entries. An identity may hold twice the free capacity: 240,000 alone, and then another 80,000. Beyond its
share, its lookups of further keys are `BUSY` with that cause. The router's own keys are exempt. Each row has its deletion time in the running time of
all runs, so a restart continues the retention. No entry is evicted.

A fixed quota was rejected: the disk must not link rows to identities, so a restart would have given the same identity a second quota.

**Test.** Four cases at the end of `VersionMemoryTest`.

**Cost.** Up to about 60 MB of heap instead of 33, by the sizes of the objects. Rows have 4 more bytes, which show the minute of running time of a
lookup. A router with entries writes one row per minute. Many identities together can still fill the table, for one retention.
