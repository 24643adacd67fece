# Bug 04: a failed write of a registration was never repeated

**Found by** model testers, on router processes.

**How it showed.** The disk was full for seconds during a register or a withdraw. The router became healthy and every retry was `SAVED`, but
a restart dropped the new service and published the withdrawn one, from a master key that should have been erased.

**Cause.** Callers changed their memory, submitted one write, and kept no record of its failure. Deletions had no result at all.

**Fix.** `GroupCommitWriter` keeps the latest failed or refused write of each row, and adds it to every following transaction, so a
successful write implies all earlier ones. It also retries each second and at the close, and repeats a failed purge of erased keys. Health
fails meanwhile. `DurabilityGate` withholds `SAVED` and "not registered" until the registrations are durable.

| Write | After a failure |
|---|---|
| Registrations, their count and erasure, restrictions, options | Repeated; the call is `UNAVAILABLE` |
| Roster, own entry, candidates, former members, clock, first hops, reachability, write tokens, replica state | Repeated |
| Versions and retired delegations | Repeated up to 100,000 rows. A lookup fails without its write, and the replicas show a publisher its lost version. |
| Deletions of versions and records | Repeated up to that limit. A row that stays is loaded and swept after the next start. |
| A floodfill's records | Not repeated: the store is refused, so nothing was acknowledged |

The retry is in the writer and not in each caller, because only the writer sees refused deletions and can keep the order between tables. The
simulator's disk is unchanged.

**Tests.** `ServiceRegistryTest.failedKeyReplacementIsCompletedOnceWritesSucceed` and
`noRetryOfAWithdrawalSucceedsUntilItsErasureIsDurable`; `SqliteDatabaseTest.repeatsTheLatestFailedChangeOfEachRowWithoutFurtherWrites`,
`repeatsFailedWriteOnClose` and `completesErasureOnceTheBlockingReaderHasEnded`.

**Cost.** While one registration is unwritten, no service's call on that router is `SAVED`. A row that can never be written blocks all later
writes of its database. A stop before the disk recovers still loses the change, whose call was `UNAVAILABLE`. No format changes.
