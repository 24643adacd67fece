# Claimed terms: the rules, and the model that checks them

**Status.** Built. `TermRules` and `QuorumPolicy` have the rules as pure functions, which the product calls and `TermModelTest` searches. T10 and T11 [changed when they were built](key-repair.md); the counts and estimates below are those of their first form.

**Problem.** One integer encoded a service's delegation, the time, changes of readers and ties. It emulated a compare-and-swap with margins, and each fix caused the next bug:
[400](bugs/400-unsaved-version-erases-master-save.md) led to [500](bugs/500-unsaved-master-version-erases-delegated-save.md), [501](bugs/501-changes-at-a-delegation-expiry.md) and [502](bugs/502-renewal-passes-a-master-removal.md).

**Design.** Records are ordered by (generation, term, sequence), as in Multi-Paxos. A host claims a term on a save quorum, whose replies show it the newest record.
Replicas acknowledge nothing below their highest term. Two saves intersect, so a claim either sees a save or prevents it. The first draft said no more than that, and was unsound
with expiry, rotation and repair; see [what the draft got wrong](#what-the-first-draft-got-wrong). Routers' records keep their versions, and have no claims.

## Rules

L is the service lifetime, 11 minutes by default, and S the maximum clock skew, 1 minute. A **header** is a claim or a record's header. A **grant** is the acknowledgment of a claim.

| Rule | Statement | Function |
|---|---|---|
| T1 Order | A **rank** is (generation, term number, nonce, sequence), compared in that order, then by header hash. The first three are the **term**. A delegated key signs only in the generation that equals its issue second, and is retired by a higher one. A record is current in spite of a lower rank if it is dated S after the other's expiry, and that one does not retire its key. This is R2's resumption, now for every record that has a term or a generation. | `Rank`, `isResumedAfter`, `isRetired` |
| T2 Choice | The term number is the service's clock in ms, or the highest shown one of the generation plus 1. Each claim has a new random nonce. Only a header with a valid signature counts as shown. The master key takes the highest shown generation; the next one if the term numbers are exhausted; and at least the second after its call for a withdrawal. A host claims a generation above that of every record that it knows only after a lookup whose result passes T4. | `chooseTerm`, `raisesGeneration` |
| T3 Fence | A replica's **fence** is the highest term of any unexpired header that it has received. It acknowledges a header, after the fsync, only at or above the fence, also if it holds that very record. It still stores a newer record below the fence, which may be saved elsewhere. A grant shows the replica's record. A claim needs the quorum of a save, with the same waits for a confirmed one (R4, R6, R8). | `passesFence` |
| T4 Readers | After the grant, a host signs only if no shown record has a higher term, and only for readers of the newest record that it was shown or remembers, unless the call widens. If that record has expired, the newest live one that the call knows binds too. A withdrawal carries these restrictions. An automatic retry widens only while the newest record is the host's own, the one that it knew when the call ended, or dated over S before the call. A private key file signs no public record. A standby decides by the record that the grants show. | `ReaderGuard` |
| T5 Lease | The holder signs further records without a claim, dated less than L after its claim or its last **saved** record. A newer record of another host ends the term. Each change of readers or withdrawal takes the next nonce. A restarted host resumes the term of its last save, but claims before a change. | `isLeaseValid`, `continueTerm` |
| T6 Disclosure | The holder needs a lookup that began after it was given the plaintext, and that shows no other host's newer record. It needs none for a withdrawal, for a public record after a public one, or for the plaintext of its previous record with no further readers. A grant counts as that lookup. | `needsLookup` |
| T7 Expiry | A header is accepted only until its expiry, L after its date. A replica keeps its fence for **2 L + 3 S** of running time (25 minutes) after the last header of that term, and the record for L + 2 S as today. Beyond that it keeps only retirements: the last record of a service that has a generation or a restriction, and the first header of its highest generation, **also if that is a claim**. | `computeFenceRetention`, `isRetained` |
| T8 Placement | Records go to the epochs of R3. A claim goes to each epoch from **one fence retention before its date** to L + S after it, and needs its quorum in each. | |
| T9 Catch-up | A replica in a gap acknowledges no header, as today for services. A catch-up copies fences and **retirements** with their remaining retention, and its waits (R7, R8) cover grants. Time closes a gap for acknowledgments after the fence retention, and for fresh terms (T11) after the record's. | `isClaimedAfterGap` |
| T10 Wide save | A **wide save** lacks at most 4 of the 16 seats, where a member of both groups has two, or at most one senior. Every confirmed save is wide. A claim needs one if its generation exceeds the newest record's. A record with a generation or a restriction is `SAVED` only by one, unless its term has had one under that routing key. | `isWide`, `needsWideSave` |
| T11 Repair | A replica in a gap is **repairable** once it has copied from ready replicas that meet every wide save, after the waits of T9. It then applies T3 to **fresh** terms: those whose number exceeds every clock at the gap's opening. It is ready while it shows a *record* of such a term. So the owner repairs a key with an ordinary claim and store. Such a replica [confirms no result](bugs/961-confirmed-answers-after-a-repair.md) until the retention has passed. | `isRepairRead`, `isRepairTerm` |
| T12 Versions | Version v of formats 1 and 2 has the rank (v >> 21, 0, 0, v) from 2^48, and else (0, 0, 0, v). A sequence is the clock in units of 2^-21 s, or the previous one plus 1. The API reports it as `version`. | `convertVersion`, `chooseSequence` |

T1 to T3 replace R1 for services, T4 to T6 most of R16, and T9 to T11 extend R7. The order of term numbers is safe with any clocks. Clocks matter for the lease, the resumption and a fresh term.

## Implementation

The [protocol](../docs/protocol/directory.md#a-hosts-publish) has the formats, the messages and a host's call. The model checks what they carry, not their encoding.

| The design had | Built instead | Why |
|---|---|---|
| The requests and replies `CLAIM`, `GRANTED` and `FENCED`, and fence rows | A claim is a `STORE` under the routing key with its last bit inverted. | Prices, floods, gaps, catch-up, retention and migration apply to it as they are. |
| A new claim at each restart | The term is resumed (T5). | A term number is a time, so all services of a host would show its restart in their next records (R12). The model then found that a restored host's change ties with a lost one; hence the nonce per change. |
| Terms without end | A random age, 66 lifetimes on average | Services that return together after an outage would stay linked for good. It costs one claim in 66 renewals. |
| Time closes a gap for publishes after 25 minutes | After 13 for a fresh term | With 25, a key whose replicas were all lost stays dark for 12 minutes longer than before. With 13, the fault tests of lost copies, catch-up and rollbacks pass with their former times. |
| A claim needs a confirmed save, 6 + 6 + 3 | A save that is also a confirmed read, 5 + 4 + 2 | It must meet saves, not reads. So it is as available as the lookup that it replaces. The seniors' part of a confirmed save suffices too, or Sybils in the closest group would keep a host from signing. |
| Every claim of a new generation follows a lookup | Not that of a widening or a withdrawal | T4 cannot reject those. |
| A shown claim that retires the key is not remembered | It is. | Replicas hand it on as a retirement in any case. |
| A stamp of 32 bytes | 16 for routers, 26, or 30 with a generation | Each answer has one. |

A claim's attempts follow a lookup's backoff, and skip it after an empty response through a new tunnel. Without that, 13 of 200 first publishes failed in one run of `DisconnectedLastRelayTest`;
with it, 2 of 3,800 in 19 runs, and 13 before terms.

A claim and its store share one timeout, and two fault tests showed that the store wasted what the claim had learned:

| Test | Cause | Change | Result |
|---|---|---|---|
| `SlowCommitTest`, commits of 2 s: 2 of 30 publishes failed | The two writes take up to 8 s, and the publisher's backoff, which is meant for outages, skipped the rest. | After a claim, it grows to 800 ms, not 6,400. | No failure with 20 salts |
| `StoreOverloadTest`, a flood of 10 times the capacity: 1 of 6 failed | The store found the price again, and the test's next publisher then fenced it. | It solves for the claim's price during its first attempt. | With both changes, the median of 4 salts fell from 3.8-6.0 s to 2.8-3.2 s. One of 24 publishes still failed, now as `BUSY`. |

Uploading a paid claim to all replicas, without a flood, gained nothing: 2 of 24 failed.

Two departures have a price, and the model has a test of each. A host that is restored to before an unsaved change can resume below that record. And if time closes a gap, an unsaved record of a lost generation can hide the master key's save, as it could before terms.

Random tests of the product found two faults that the model cannot have, since it has neither clock steps nor overlapping calls on one router:

- After a shared forward step was undone, a private service's holder waited for a lookup, and none succeeds while the replicas hold its future-dated record. It now claims instead (seed 7084 of `scenario explore`; `FenceTest`).
- A fenced call was not completed by a later one whose record no longer needed one of its epochs, and learned of a retirement only after its backoff (seeds 3027 and 2197 of `HostingModelTest`).

Of about 1,200 new seeds of `HostingModelTest`, none broke a safety rule. In two more, three signers kept deposing each other until a call failed (bug 62).

### Cost

| Simulated, on one seed | Before | With terms | Target |
|---|---|---|---|
| `publish-cost.toml`: datagrams per added publish | 147 | 120 | 55: **missed** |
| Its latency p50; p99, ms | 1,388; 2,111 | 925; 1,574 | |
| `peak.toml`: publish p50; p99, ms | 1,434; 2,400 to 3,500 | 963; 1,861 | p99 under 2,000 |
| Its bytes per lookup, with the larger stamps | 7,021 to 7,098 on other seeds | 7,185 | |

The lookup's 27 datagrams are gone. Of the rest, about 27 are the store's queries and replies, and 30 the tunnel. About 60 announce the replicas' write counters (R7), two observers for each of 13 replicas, and the target had not
counted those. A renewal without them would be a save whose rollback goes undetected, so they stay.

### Migration

Nothing is rewritten, so a kill cannot interrupt it. Signed records of formats 1 and 2 stay valid, and `convertVersion` gives their rank when they are parsed. It also converts, on load, a client's remembered version, its
remembered delegation, a restriction's two versions and a withdrawal's announced version, which counts as a shown rank. New rows need a length or a tag that the old ones cannot have. Such a record's fence is (generation, 0, 0), below every claim of its generation.

`VersionConversionTest` reads histories that the signer of `957d2c6a` wrote, by the master key and delegations, with changes of readers, tie-breakers, withdrawals and lapses. For every pair, the conversion keeps the order, the resumption,
the retirement and the remembered retirement. A new sequence exceeds every such version. Only a delegation issued before April 1974 gets a wrong generation; its versions are below 2^48 today too.

### Size

Margins, tie-breakers, conditional versions, random skips, double and deferred stores and a delegation's clock are gone, with `SigningHistory`, `EarlierCalls` and `CheckedPublishQueue`. The product did not shrink, though:
the change deletes 2,200 lines and adds 3,200. `hosting` has the same size as before; ranks, fences and the catch-up of retirements are new.

## The model

| Property | Violation |
|---|---|
| No read misses a live save. No record of a call that ended before a saved call began supersedes that save. | `STALE_READ`, `HIDDEN_SAVE` |
| A client that a save excludes can read no higher record, and no plaintext that was given after the save, unless a later or concurrent call widens. | `READMITTED_CLIENT`, `DISCLOSED_PLAINTEXT` |
| A retired key supersedes and saves nothing. | `RETIRED_KEY_WORKS` |
| A standby displaces no fresh save. A rejected call retires no key. | `DISPLACED_PRIMARY`, `REJECTED_CALL_RETIRES_A_KEY` |
| From every state without a call in progress, each valid key saves with one claim and one store once faults stop. Storage returns to the retirements, whatever is replayed. | `NO_PROGRESS`, `UNBOUNDED_STORAGE` |

Any call may fail after any step, a claim may have any number, and a claiming host may be shown any signed record. A liar acknowledges everything and stores nothing. A thief signs the highest term number.
L is 2 ticks. The properties compare each save with everything that was ever signed, whether or not a replica holds it. States are compared by a 64-bit hash, up to symmetric replicas.

```sh
mvn -pl netdb-core test -Dtest=TermModelTest    # 71 s on one core, in a heap of 1 GiB; prints each counterexample
# Larger bounds: -Dnetdb.test.term_extra_calls=1 -Dnetdb.test.term_seeds=100000 -DargLine=-Xmx6g
```

### All rules: no violation

The counts are those of the design, before the changes above. `Configuration` has the calls of each search: 2 or 3 calls by up to 3 hosts, after a saved record. Searches have 3 replicas per table with majority quorums, or 1 where calls or ticks are the subject. Those with a liar have 4, and use `QuorumPolicy`.

| Search | States | With one more call, run once |
|---|---|---|
| `READERS` | 724,381 |  |
| `REPLAYED_MESSAGES` | 11,558 | 729,088 |
| `WIDENING` | 42,299 | 1,642,986 |
| `PUBLIC_SERVICE` | 342,105 |  |
| `DELEGATIONS` | 178,251 |  |
| `DELEGATIONS_AND_QUORUMS` | 10,741 | 1,920,827 |
| `STOLEN_KEY` | 73,633 |  |
| `RESTORED_HOST` | 75,637 | 1,698,013 |
| `LIAR` | 542,181 |  |
| `LIAR_AND_STOLEN_KEY` | 174,689 |  |
| `LOST_DISK` | 33,073 | 1,624,938 |
| `TABLE_CHANGE` | 146,503 |  |
| `TABLE_CHANGE_AND_LOST_DISK` | 650,761 |  |
| `EXPIRY` | 845,533 |  |
| `EXPIRY_AND_QUORUMS` | 27,722 | 1,837,444 |
| `EXPIRY_AND_DELEGATIONS` | 874,191 |  |
| `EVICTION_AND_DELEGATIONS` | 1,162,189 |  |
| `EXPIRY_AND_LOST_DISK` | 74,772 |  |
| `EVICTION_AND_LOST_DISK` | 27,570 | 895,571 |
| `EXPIRY_AND_STOLEN_KEY` | 20,052 | 1,853,264 |
| `STANDBY` | 21,013 | 1,495,830 |
| `ROTATION` | 568,920 |  |
| `ROTATION_AND_DELEGATIONS` | 2,066,571 |  |
| `ROTATION_AND_QUORUMS` | 140,598 |  |
| `REPAIR_AND_READERS` | 114,007 | 5,969,729 |
| `REPAIR_AND_REPLAYS` | 117,148 |  |
| `REPAIR_AND_WIDENING` | 1,705,730 |  |
| `REPAIR_AND_DELEGATIONS` | 160,765 |  |
| `REPAIR_AND_EXPIRY` | 209,997 |  |
| `REPAIR_AND_LIAR` | 43,481 |  |
| `BUG_38_CONCURRENT_CHANGES` | 175,815 |  |
| `BUG_38_UNKNOWN_LIST` | 5,610 |  |
| `BUG_234` | 1,214,272 |  |
| `BUG_323` | 4,101 |  |
| `BUG_400` | 189,737 |  |
| `BUG_500` | 12,687 |  |
| `BUG_501` | 6,873 |  |
| `BUG_502` | 312,782 |  |

The random searches use `QuorumPolicy` on groups of 8 and 8, with up to 28 calls, 6 ticks, replays, a restored host and repairs. All but `MASS_LOSS` have a rotation and a table change.

| Search | States in 3,000 seeds | In 100,000 seeds, run once |
|---|---|---|
| `SHARED_KEY` | 830,159 | 27,643,384 |
| `DELEGATIONS_AND_STOLEN_KEY` | 802,617 | 26,715,302 |
| `EVICTED_RETIREMENTS` | 833,839 | 27,694,051 |
| `MASS_LOSS` | 577,009 | 19,103,447 |
| `LIARS` | 851,108 | 28,289,020 |

Random search is the weaker of the two: with 3,000 seeds, an earlier version of it noticed 33 of 46 missing rules. It found most of the late corrections, though, since it combines all features.

### Without one rule

States are those visited up to the shortest counterexample. "Unsaved" is a record whose call has failed, and H1 and H2 are hosts.

| Left out | States | Violation | Counterexample |
|---|---|---|---|
| `EXPIRED_RECORD_YIELDS_TO_A_LATER_DATE` | 17,122 | `HIDDEN_SAVE` | After a lapse, a lower term saves. The expired record returns and hides it. |
| `RETIRED_KEY_CANNOT_RESUME` | 6,529 | `RETIRED_KEY_WORKS` | The newer delegation's record expires, and a thief's later record supersedes it. |
| `FENCE_COMPARES_THE_GENERATION_FIRST` | 21 | `NO_PROGRESS` | A thief claims the highest term number, which fences the next delegation. |
| `TERM_HAS_A_RANDOM_NONCE` | 19,878 | `HIDDEN_SAVE` | A restored host claims its term again. Its unsaved record ties with the save. |
| `SEQUENCE_FOLLOWS_THE_CLOCK`, `CHANGE_TAKES_THE_NEXT_NONCE`, `RESUMED_TERM_CHANGES_NOTHING` | | | A restored or copied host signs at or below a record that its disk lacks. |
| `SHOWN_CLAIM_IS_VERIFIED` | 11 | `NO_PROGRESS` | A liar invents a later generation, and the host stops. |
| `MASTER_KEY_ADOPTS_THE_SHOWN_GENERATION` | 20 | `NO_PROGRESS` | The master key cannot follow a delegation's record. |
| `MASTER_KEY_LEAVES_AN_EXHAUSTED_GENERATION` | 21 | `NO_PROGRESS` | A thief's highest term number stops the master key. |
| `CLAIM_NEEDS_A_SAVE` | 2,228 | `READMITTED_CLIENT` | H2's only grant is from the replica that missed H1's removal. |
| `CLAIM_BELOW_THE_FENCE_IS_REFUSED` | 667,308 | `HIDDEN_SAVE` | A grant below an old fence leaves none of its own. That expires, and a lower term saves below the unsaved record. |
| `STORE_BELOW_THE_FENCE_IS_REFUSED` | 8,055 | `READMITTED_CLIENT` | B grants H2's claim, and then acknowledges H1's removal. |
| `HELD_RECORD_BELOW_THE_FENCE_IS_REFUSED` | 3,044 | `READMITTED_CLIENT` | The same, after a flood has brought the removal to B. Replicas acknowledge held records today. |
| `GRANT_SHOWS_THE_RECORD` | 8,241 | `READMITTED_CLIENT` | H2 signs without seeing H1's removal. |
| `NEW_GENERATION_NEEDS_A_LOOKUP` | 580 | `REJECTED_CALL_RETIRES_A_KEY` | A new delegation claims with the list from before a removal. |
| `LIARS_NEED_CONFIRMED_QUORUMS` | 231 | `STALE_READ` | The read meets the save only in the liar. |
| `READERS_ARE_CHECKED` | 7,965 | `READMITTED_CLIENT` | H2 sees the removal, and signs its own list. |
| `LIVE_RECORD_BINDS_BELOW_AN_EXPIRED_ONE` | 1,080,420 | `READMITTED_CLIENT` | After an eviction, the old key saves a removal. H2 is also shown the expired record of the newer key, and takes its list. |
| `WITHDRAWAL_CARRIES_THE_READERS` | 4 | `READMITTED_CLIENT` | The withdrawal permits every list. |
| `RETRY_WIDENS_ONLY_THE_PINNED_RECORD` | 10,978 | `READMITTED_CLIENT` | H2's widening fails, H1 saves a removal, and the retry undoes it. |
| `PRIVATE_KEY_FILE_SIGNS_NO_PUBLIC_RECORD` | 772 | `READMITTED_CLIENT` | After an eviction, a host without a list publishes openly. |
| `STANDBY_CHECKS_THE_RECORD_OF_THE_GRANT` | 1,307 | `DISPLACED_PRIMARY` | The standby signs above a fresh record. |
| `LAPSE_ENDS_THE_TERM` | 53,636 | `READMITTED_CLIENT` | The fence expires, and two hosts sign in their old terms. |
| `ONLY_A_SAVE_EXTENDS_THE_LEASE` | 306,492 | `HIDDEN_SAVE` | Unsaved renewals outlast the fence, and hide a lower term's save. |
| `NEW_PRIVATE_PLAINTEXT_NEEDS_A_LOOKUP` | 23,677 | `DISCLOSED_PLAINTEXT` | H2 saves a removal. The deposed H1 signs new entry points for its old list. |
| `FENCE_OUTLASTS_THE_RECORD` | 41,354 | `HIDDEN_SAVE` | H1's renewal is unsaved. The fence is deleted with the record, and a lower term saves. |
| `STORE_RENEWS_THE_FENCE` | 44,476 | `HIDDEN_SAVE` | The same, since the holder's records leave no fence. |
| `RETENTION_COUNTS_RUNNING_TIME` | 7,069 | `READMITTED_CLIENT` | A clock step deletes B's fence, and B acknowledges H1's removal. |
| `FENCE_IS_DELETED` | 540 | `UNBOUNDED_STORAGE` | It stays forever. |
| `EXPIRED_CLAIM_IS_REFUSED` | 1,746 | `UNBOUNDED_STORAGE` | Replays keep the fence forever. |
| `RETIREMENT_KEEPS_THE_RECORD` | 5,216 | `READMITTED_CLIENT` | The removal lapses, and H2 finds no list. |
| `RETIREMENT_KEEPS_THE_CLAIMED_GENERATION` | 300,535 | `HIDDEN_SAVE` | A new delegation's record is unsaved, and its fence expires. The old key saves below it. |
| `CLAIM_REACHES_THE_NEXT_EPOCH` | 183,605 | `HIDDEN_SAVE` | Two hosts claim before the rotation. After it, the deposed one saves. |
| `CLAIM_REACHES_THE_PREVIOUS_EPOCH` | 25,633 | `HIDDEN_SAVE` | H1's renewal across the rotation is unsaved. H2 meets no fence in the new epoch, and saves below it. |
| `CLAIM_COUNTS_IN_EVERY_TABLE` | 8,999 | `READMITTED_CLIENT` | The new member and one that missed the removal grant the claim. |
| `GAP_REFUSES_CLAIMS` | 7,211 | `READMITTED_CLIENT` | A holder of the removal loses its disk, and grants. |
| `GAP_REFUSES_STORES` | 5,441 | `READMITTED_CLIENT` | B grants, loses its disk, and acknowledges H1's removal. |
| `CATCH_UP_COPIES_THE_FENCE` | 10,948 | `READMITTED_CLIENT` | The same after B's catch-up. |
| `CATCH_UP_COPIES_RETIREMENTS` | 41,577 | `READMITTED_CLIENT` | A holder loses its disk, catches up after the removal has lapsed, and grants. Catch-up omits retirements today. |
| `CATCH_UP_AWAITS_LOST_GRANTS` | 10,055 | `READMITTED_CLIENT` | B grants, loses its disk and catches up before the claim reaches C. |
| `GAP_OUTLASTS_THE_FENCE` | 10,647 | `HIDDEN_SAVE` | The fence is lost, the gap closes by time, and a lower term saves below an unsaved renewal. |
| `NEW_GENERATION_NEEDS_A_WIDE_SAVE` | 95,054 | `STALE_READ` | The survivor has missed the new delegation, and the retired key repairs the key. |
| `NARROWING_NEEDS_A_WIDE_SAVE` | 17,211 | `READMITTED_CLIENT` | The survivor has missed the removal, and H2 repairs with the old list. |
| `FIRST_PRIVATE_RECORD_OF_A_TERM_NEEDS_A_WIDE_SAVE` | 1,056,337 | `READMITTED_CLIENT` | H1's widening is unsaved. H2's save of the narrow list is lost, and H1 repairs above it. |
| `FRESH_TERM_REPAIRS_A_GAP` | 39 | `NO_PROGRESS` | 2 of 3 disks are lost, and no publish succeeds. |
| `REPAIR_NEEDS_A_REPAIR_READ` | 153,912 | `STALE_READ` | A retired key repairs an empty replica. |
| `REPAIR_NEEDS_A_FRESH_TERM` | 1,009 | `STALE_READ` | A replayed record closes the gap. |
| `REPAIR_NEEDS_A_RECORD` | 2,929 | `STALE_READ` | A claim closes the gap, and the replica answers with the survivor's older record. |

### Known bugs

Each has a search with its keys and calls. The model does not contain today's arithmetic; without the fence, each search but that of the unknown list finds the bug's violation, so its bounds contain such a history.

| Bug | Why it is excluded |
|---|---|
| [38](bugs/38-private-service-gains-readers.md), concurrent changes; 501; 502 | The later claim sees the removal, or the removal is fenced and not `SAVED`. No key needs another's clock. |
| [234](bugs/234-withdrawal-hides-removal.md) | The same holds for the withdrawal's claim, whatever records intervene. |
| 400, 500 | An unsaved record follows a granted claim, which fences every lower term until that record has expired. |
| [323](bugs/323-slow-path-fails-removal.md) | The holder removes a client with one store, **if the plaintext is unchanged**, as in `SlowRemovalTest`. With new entry points no design can: a host that may be deposed must hear from a quorum before it sends them. |
| 38, unknown list | Only with a private key file. Without one, an evicted retirement still binds no host. |
| Conditional versions | They are gone. A deposed host of a private service sends only plaintext that its readers already had. |

## What the first draft got wrong

The first draft was checked for 3 replicas, 2 hosts and 3 calls, without expiry, rotation, delegations, widening or liars. Most corrections were found by reasoning about those features, and then confirmed as rows of the table above.

| Draft | Fault | Correction |
|---|---|---|
| A claim is stored like a record | The holder's last record outlives the fence by up to L, and hides a lower term's save. | T7; T9's longer gap |
| | The same across a rotation, where the next epoch never had the fence. | T8 |
| | A claim of a new generation expires, the old key saves again, and the new key's unsaved record returns. | T7: a claim is a retirement |
| A host claims, then checks the readers | A new delegation with an outdated list retires the active host and is then rejected, so no one publishes. | T2's lookup |
| A term has a host ID | A restored host claims the same term again, and its records tie. | T2's nonce |
| Private renewals always look up, and removals never | A deposed host's removal discloses new entry points. | T6 |
| Versions below 2^49 get generation 0 | The order is kept, but a master key's private records, from 2^48, would no longer count as retained or as resumable. | T12 |
| The API's version is the sequence, which a host counts | It would fall at the migration, and after each lapse. | T12 |
| Any fresh publish repairs a key | A retired key's publish is fresh too, and the lost replicas may have held a removal. | T10, T11 |

The searches then found these in the corrected design:

| Found | Change |
|---|---|
| After an eviction, an expired record of a later generation outranks a live removal, and a host takes the expired list. The exhaustive search showed it first, and it was wrongly exempted as bug 43. Seed 10,787 then showed it for a save of the master key. | Rule: the live record binds too (T4). The exemption now covers only the expired record itself. Its price: after a lapse, a liar that shows a retired key's live record can force the owner to widen. |
| A lookup of 5 seats ended early with two liars. | Rule: only while the key has no read. |
| A deposed host sends public plaintext, and then restricts the same plaintext without a lookup. | Property: that discloses nothing new. |
| A rejected call retires a key that had been retired, and worked only after an eviction. | Property: it counts only keys that the host does not know to be retired. |
| A standby with a newer delegation displaces a fresh record. | Property: that is the documented takeover, so it counts within a generation. A standby after a repair is exempt too, since the fresh record may be lost. |

A first correction let a host that knows no record claim at once, and had replicas refuse such a claim if their record's generation is lower. It passed the model, whose property counted only granted claims, but was wrong: one replica
without the record would keep the claim as a retirement, and hand it on. The property now counts the signature, and the host always looks up.

**Rejected on paper.**

- *A claim that is granted only if the replica's record is the expected one* saves the lookup of T2. But a thief that publishes faster than a round trip would starve the master key's withdrawal.
- *Term numbers bounded by the replicas' clocks* stop a huge term, but block every claim after a shared backward step. The generation already ends a theft.
- *A repair by the last holder, on its word.* A thief gives the same word. Receipts of the lost replicas would need signatures, and prove nothing about a later retirement.
- *A header flag that carries a wide save into later terms.* An unsaved widening on the survivors defeats it, as in the row `FIRST_PRIVATE_RECORD_OF_A_TERM_NEEDS_A_WIDE_SAVE`.

## Independent check

On 5 to 12 router processes in one network namespace, without added delay. No fault was timed to fall between a claim and its store.

| Check | Result |
|---|---|
| 3 hosts race removals against renewals on 12 services, with master, delegated, retired and private keys, withdrawals and lapses. The lifetime is 30 s, and keys rotate every 100 s. In 2 of 3 runs, hosts are killed and floodfills are paused, killed, erased or restored. | 1,353 saved removals in 470 s. No leak, stale or lost record, save of a retired key, or falling version. On `957d2c6a`, the same check finds 3 leaks after 194 removals without faults. |
| A host of 12 private services is stopped, and then killed | All 12 keep their terms. |
| That host, and later every floodfill, is restored to before a removal, beside an outdated standby | The removed client reads nothing in 1,800 lookups. |
| A network of each of the five released commits is upgraded, and each router is killed twice during its first starts | Records up to the maximum size, registrations, delegations and readers keep their order, and versions grow. The exceptions are below. |
| `957d2c6a` is started on the upgraded files | Bug 710: it deleted a retirement of format 3 as damaged, and the retired key saved after the next upgrade. The rows had changed, but not the schema version. That is now 4, which it refuses. |

Withdrawals by `153d6e8` and `0f8ccf8b` carry no restriction, so a host with an earlier list can publish it. Those by `153d6e8` retire no delegation either, and its single publishes for a list need `--widen-readers` once.
An upgrade from `153d6e8` to `957d2c6a` has the same exceptions.

One step departs from the model: a host whose last record is future-dated claims a new generation without the lookup of T2. If T4 then rejects the call, it has still retired the earlier keys. This was read, not run.

Every promise of the changed tests still has a test. These have become weaker:

| Test | Change |
|---|---|
| `SlowKeyRenewalTest`, `SlowPathTest` | The delay of a first registration is 1.7 s instead of 2.3 s, and a first publish on a slow path may take 3 calls instead of 2. The claim costs a round trip. |
| `RelayFaultsTest` | Last relays crash during an update, no longer during a first publish. |
| `WideningAtServiceLimitTest` | The narrower record is a skew older than the call. |
| `ErasedFloodfillsTest` | It counts the floodfills that have stored any claim, instead of this service's record. |
| `UnknownReadersTest` | Bug 38's lost last record is tested with a private key file. With another key file, the service still becomes public. |

Exploration seeds 1519 and 72000015 reported a false `REJECTED` (bug 770). A newer delegation's publish had failed after its claim, which retires the older key (T7), as an unsaved record did before terms. The history
had only signed records, so the checker knew of no newer delegation. It now has each claim's term. Reporting `UNAVAILABLE` instead was rejected: the replicas keep the claim, so no retry of the older key can pass them.
In seed 1231 the older key had already sent its record, so it reported the retirement as `UNAVAILABLE`. The checker accepts that one message under the same condition.

## Costs and limits

**Repair costs availability for changes.** The seats of a wide save and a repair read add up to 17. These are estimates, for independent failures and disjoint groups; shared members make all of them worse. Measure before fixing the number.

| Seats of a wide save | No wide save, 5% silent | No wide save, 20% silent | No repair read, 25% lost |
|---|---|---|---|
| Today's save and read | 0.003% | 2.3% | 0.55% |
| 10 | 0.003% | 3% | 0.16% |
| 11 | 0.01% | 8% | 0.03% |
| 12 | 0.09% | 20% | 0.004% |

Renewals, and a public service's claims within a generation, need no wide save. Without T11, T10 is unnecessary, so the two can be built last.

- **With fewer than 5 surviving seats there is no repair.** The owner and a retired key then send the same messages to the same empty disks. So the expected failures of [1153](bugs/1153-refusals-that-safety-requires.md) that lose all replicas stay.
- **A deposed host of a public service sends one more public record,** also after another host has saved a first list. No read returns it, but replicas receive it. That is the price of a renewal without a lookup, and a test shows it.
- **Evicted retirements** bind no one, as in [bug 43](bugs/43-retired-key-works-again.md). A test shows that too.
- **A granted claim of a new generation retires the older keys,** also if its host then fails. An unsaved record does so today.
- **Primaries that publish together** depose each other, and only [slots](active-hosts.md#hosts-that-publish-at-once) separate them. That suffices for the tests of [bug 62](bugs/62-concurrent-publish-livelock.md).
- **Liars** are tolerated by confirmed quorums only, as today. A repair read tolerates none.

## Several active hosts

A claim and its store are an atomic read-modify-write, on which [rule T13](active-hosts.md) builds.

## Not modeled

- Clock errors and shared steps, the rewind, and changed lifetimes. The margins of S in T7 and T11 are derived by hand: a claim may be dated S ahead, a resumption needs S, and the next publisher may be S behind.
- A catch-up that counts kept disks, provisional answers, R15 and the timing of R8. `ReplicationModelTest` has them for one version; a fence must be copied by the same rules. A restored replica is modeled as an empty one.
- The delay and failure of retirement offers, which are assumed to arrive within a tick; the retained flag's inheritance; time closing a gap whose retirements are lost; lookups in such a gap after 13 minutes.
- Liars together with lost disks, except for the confirmed results after a repair, and liars that make a read ([bug 1000](bugs/1000-catch-up-beside-liars.md)). A forged claim is one that the host ignores; the model has no signatures.
- Clients' version memory, proxies, `BUSY`, the encoding of readers, and several calls in progress on one router.
- A process that is resumed twice from one memory snapshot, which has the same term twice.
- Progress while hosts compete, and the number of datagrams.

## A host's schedule and requests

The host holds its term for one lifetime after the claim or its last saved record, and until it is shown a higher one. It then claims again. From a call's second conflict on, it waits for the next multiple of a **slot** on the service's clock: the power of two above 1.25 times the milliseconds that its last claim took, at most 2,048. From the fourth on, it skips a slot half of the time.
A term also ends at a random age, of at least 6 lifetimes and 66 on average, since its number is a time. A restarted host continues the term of its last saved record, but claims before a change of readers or a withdrawal.
A host also claims after replicas in [gaps](../docs/protocol/directory.md#catch-up) have refused its store, or when removals have left its last save without a read; if they have taken 5 seats, it claims in place of a lookup.

| Call | Requests |
|---|---|
| The holder publishes a public record, withdraws, or renews or narrows unchanged plaintext | Store |
| The holder has new plaintext for a private service, or widens the readers; a standby publishes | Lookup, store |
| Another host publishes, or the master key withdraws | Claim, store |
| The same, if the call may be rejected and its claim would raise the generation; a takeover; a list that the host knows to be too wide | Lookup, claim, store |

All of them go through the service's own tunnels, and share one deadline, 9.3 s after the call. Calls sign in their order, and a lookup or a claim serves all that were waiting at its start.
The store after a claim solves for the claim's proof of work at once, and its backoff averages at most 800 ms.
Of restricted records with one list that are ready together, only the last is signed. For its first 2 s, a call waits for the results of earlier calls with other keys of the service.

## Rules of a host's publish

The host holds its term for one lifetime after the claim or its last saved record, and until it is shown a higher one. It then claims again. A term also ends at a random age,
because its number is a time. A restarted host continues the term of its last saved record, but claims before a change of readers or a withdrawal.
`HostTerm` holds this state, and `TermRules` the rules that the model test enumerates.

A **wide save** lacks at most 4 of the 16 seats, where a member of both groups has two, or at most one senior. Every confirmed save is wide. A claim that raises the generation needs one.
So does a term's first save under each routing key, if the record has a generation or the retained flag; with an ordinary save it is served and renewed, but `UNAVAILABLE`.

Without an explicit [widening](../docs/services.md#change-the-readers), a host signs nothing that has a reader whom the newest record, or the last one that it remembers,
excludes. If the newest has expired, the newest live one binds too.

A primary's record carries the live entry points of every other labelled host in the newest record that it knows, unless another key signed that, or it lacks one of the new record's readers.
None outlasts the record that it came from. A standby's are carried only by a host without entry points. A standby carries only those of its own record. A host whose record carries others claims at once if one of those has expired, or after half a lifetime.

The holder of a term publishes with one store, and another host with a claim and a store. A lookup comes first if the call depends on the current record, as a change of readers
or a takeover does. All these requests go through the service's own tunnels and share one deadline, and calls sign in their order (`PublishQueue`).

| A call signs no further version if | Its result |
|---|---|
| Its publication or registration has ended. A withdrawal continues. | `UNAVAILABLE` |
| A later call with another key of the service has signed on this router | That of the version that it has signed, or `UNAVAILABLE` |
| The router has ever seen a record that retires its key, or is shown such a claim | `REJECTED`, or after a claim `UNAVAILABLE` if the call has signed |
| It is a master key's withdrawal, and is shown a delegation that was issued and used after the call | `UNAVAILABLE` |
| It is a standby's, and is shown another host's record that is live beyond the takeover time | `STANDBY` |
| It is saved on 6 of the closest, and then shown a later record: any for a public record, one with the same readers for a restricted one, or a withdrawal for a withdrawal. A hosted record must already have been signed above another. | `SAVED` |
