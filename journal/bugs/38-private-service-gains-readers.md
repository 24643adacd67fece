# Bug 38: a private service gained readers without `--widen-readers`

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The unknown list needs a private key file. The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes. docs/services.md listed the five cases as limits.

| Case | Cause | Fix |
|---|---|---|
| A new host publishes after a withdrawal | A withdrawal had an empty body. | A withdrawal looks the record up, and carries the restrictions that its router then knows. They only narrow what a host remembers. |
| A standby is down until a withdrawal | The same | The same. A withdrawal without a lookup confirms no client. |
| A standby is down until a lapse | It took the absence of a record for the absence of a change. | A standby that remembers a restriction needs a retained record, or lookups less than a lifetime apart since one. |
| A renewal overlaps a removal, or the first list | The removal's margin was 32 versions, which is 32 ms for a master key. | The margin covers two deadlines and two clock skews. A renewal has none, also after another host's record: padding tags show that the lists are equal. |
| A new host publishes after a lapse | Nothing was left of the service. | Floodfills keep the last record in the delegations' range ([bug 43](43-retired-key-works-again.md)). A master key now signs restricted records there, at 2^48 plus its milliseconds. |

Three related faults of `RestrictionMemory` were found by reading, and confirmed by tests:

- A damaged row was deleted, which could make its service public. It now stands for unknown readers.
- An unsaved signature of a new delegation made the live key count as retired, so its removals were ignored. Only records that replicas show or save retire a key now.
- A removal that was dated too early let its predecessor count as resumed. Entries now use `computeResumeExpiryMillis`, as readers and replicas do.

**Tests.** `UnknownReadersTest`, `ReaderGuardTest`, and `StateCorruptionTest.corruptRestrictionKeepsItsServicePrivate`.

**Cost.** A withdrawal takes one more round trip, or up to 3 s if lookups fail; resuming a private service after such a one needs `--widen-readers`. A private
service's withdrawal has a body, which earlier releases report as malformed. If floodfills have lost a private service's last record, its
standby waits for its primary ([bug 282](282-private-standby-after-lapse.md)). Versions run ahead of the clock after a change of readers. A retired key can count a record's clients.
A private service of a master key has versions from 2^48, and takes one of its replicas' 10,000 retirements, which they copy again about every 35 minutes (calculated).

**Two hosts change the same record at once.** Both versions had the margin from their own clocks, and the later one won. The margin now counts from the expiry of the record that both have read,
so the versions tie, and replicas confirm only one (R1). They keep the higher hash, which may be the refused record, so the winner saves a tie-breaker 33 versions higher before it reports `SAVED`. A change skips 66, which lets a
still shorter list pass the tie-breaker. `ConcurrentRemovalTest` covers 18 offsets between the calls, both hash orders and three kinds of key.
A change of a live record's readers costs a second store: 1.3 to 2.0 s in place of 1.1 to 1.4 s in one simulation, and 9.0 s in place of 5.8 s behind a path delay of 2.5 s. Its version runs up to 13 minutes ahead of the clock, and it takes 99 of a delegation's versions.

**Still open**, each with a test in `UnknownReadersTest` or `ConcurrentRemovalTest` that is expected to fail:

- *A host without the current list, once the last record is evicted or lost.* A new host's key, its disk and the replicas' answers are then the same as at the first publish of a
  public service, so no rule can refuse one and accept the other. Only unbounded storage, or a mark in the key file that existing keys lack, could. For an outdated primary the standby's rule would do,
  but then every private service with one host would stay down after an outage of 13 minutes.
- *Two hosts change the list at once, from different versions:* one has another key, no lookup or an unsaved change, or a third record lies between their lookups. The versions then do not tie, and the later one wins.
  A replica keeps only the highest version, so nothing shows the later host what it has replaced. Replicas would have to remember replaced records and show them, which needs a new field in `STORE` and is lost at a restart; that was not built.

**Rejected on paper.** Signing every restricted record as the previous version plus 1 would act as a compare-and-swap, and close the last case. But of two
records with one version the replicas keep the higher hash, which may be the refused one. Using that rule only for renewals leaves a public renewal above the first list.
A first version at the previous one plus 1, and the margin only after its save, would let a stream of renewals starve a removal.
A first draft blocked only standbys that were restored from a registration. It missed applications and `publish --keep-alive`, which give their list anew at each start.
