# Bug 43: a retired delegated key worked again after one retention (partly fixed)

**Found by** the model that [made clients remember delegations](../retired-delegations.md), and reproduced on router processes. On `0f8ccf8b`, with a retention of 40 s, a retired key's publish was `SAVED`
75 s after a later delegation or a withdrawal, and a new client accepted it.

**Cause.** Replicas deleted the retiring record after one retention, and nothing moved to the next epoch's replicas.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| The owner's router republishes a revocation | The bug is about an owner whose hosts are gone, and a withdrawal erases the master key. |
| Keep it until the retired key expires | No record says when that is, and the key may never have been used. |
| Replicas keep a version floor, and refuse stores | One hostile replica could still serve the retired key's record. |
| Keep it in the record store | Anyone can create delegations, which would fill the store for good. Catch-up and reconciliation rely on the retention. |
| **Keep the signed record in a separate bounded store, and hand it over** | Chosen. Readers and publishers already handle an expired record, so no client changes. |

**Fix.** See [retirements](../../docs/protocol/directory.md#retirements): `RetirementStore` and `RetirementServer`. A proxy accepts a retirement of an earlier epoch, and does not replace it with a record that it retires.

The first version also refused a master key's millisecond versions below the retirement. Six tests of resumed services failed, and that key is never retired, so only delegated versions are refused.

**Test.** `RetirementTest` covers four rotations among 40 floodfills, a restart of all of them, and two hostile replicas. `RetirementStoreTest` covers the bound, and `ProxyAnswerTest` a proxy. On real processes, both publishes of the script are `REJECTED`. `RetiredKeyMemoryTest` had asserted that
replicas forget, and now erases their disks to test the clients' memory.

**Cost.** A new request type, and a new table in `records.db` of at most 10,000 records. One more write per delegation and replica. Each holder sends about 10 offers a day per retirement (calculated), also for a running delegated service. A lookup of a
withdrawn or lapsed delegated service fetches its last record, and fails if the reader cannot save that version. Floodfills keep that encrypted record without a time limit, so its list of readers also binds a host that publishes after a lapse.

**What remains.** Retirements are free to create, so no bounded store can keep all of them. Later ones cannot evict one for 30 days, the default validity of a delegation. But 10,000 earlier ones near its routing key
keep it out, and a hostile floodfill can backdate those. A retirement is also lost with all its holders' disks. Clients that have seen it are not affected.
`RetirementStoreTest.retirementIsKeptAlthoughEarlierOnesFillTheStore` is expected to fail. Evicting the oldest instead would let a thief flush a retirement after the fact.
