# When a replica's answer counts

## Problem

Release 0.1.0 gave `confirmed` wrong answers with no hostile router. `CatchUpTest` reproduces them on that release:

| Case | 0.1.0 | Cause |
|---|---|---|
| 6 of the closest restart empty while the other replicas are paused | Confirmed `NOT_FOUND`; with old disks the old version | A peer that was catching up itself counted as a source. |
| All replicas pause until they are removed, and their successors restart | Confirmed `NOT_FOUND` | The unfinished catch-up was in memory only. |
| An emptied store must hold more than 75% of its limit | Healthy without its records | Reconciliation stopped at 75%, and health looked at one key. |

The new design said: read a quorum of ready replicas after a start or a gain of range. Modeling it showed that this was not enough.

## What the design lacked

`ReplicationModelTest` explores 11 table histories with groups of 3 to 5, one save and up to 4 lost disks: 350,000 states. Each of
its 17 rules, left out, gives a stale read within a few steps. These were not in the design:

| Finding | Shortest counterexample | Change |
|---|---|---|
| A majority of the distinct replicas does not survive a removal. | A holder is removed, and a senior takes its place in the closest group: 7 of 13 become 6 of 12, and the other 6 are a read. | A member of both groups counts twice: 9 of 16. |
| A range is too coarse. | The same senior's range does not change, so it does not catch up. | Gaps and answers are per group. |
| A replica's table may lag the reader's. | The reader counts the senior in the closest group before the senior knows. | The answer states its groups. |
| A table below 8 has no successors. | 2 of 5 holders among 8 are removed; 3 of 6 are a read. | Every member reads the larger groups. |
| A lagging publisher saves on a displaced replica after its successor's read. | 4 steps | The successor waits 33 s, and a save needs a table of at most 30 s. |
| "Heard from all replicas" forgets the former ones. | Successors are emptied in turn. | Peers pass on whom they await, and must know their own groups. |
| A displaced replica loses its disk and regains the range within 3 s. | 7 steps; found only by the search | Every gap starts 3 s after the process at the earliest. |

The first six came from writing down the invariant, and the search confirmed them. The model reads a subset in one step, so it does
not cover reports that grow old during a catch-up.

Keys without a quorum when 5% of the floodfills are silent (calculated):

| Save | No save | No read | Survives table changes |
|---|---|---|---|
| Half of each group, majority of the distinct replicas | 3.3e-5 | 7.3e-7 | No |
| Half of each group | 3.1e-5 | 1.4e-5 | Yes |
| Half of each group, 9 of 16 (chosen) | 4.2e-5 | 2.4e-6 | Yes |

## Options that were not built

| Option | Why not |
|---|---|
| Every replica catches up at every change of its groups | Sound without a change of the quorums, but all replicas of a key refuse together at each removal. |
| Successors of removed floodfills also wait 33 s | It removes the assumption that a removed floodfill acknowledges nothing. But replicas that return after 75 to 100 s would leave their keys unavailable for over 10 s. |
| Newcomers wait out the whole view lag of 60 s | They would refuse at their activation, for as long as a reader's clock is ahead. |
| Readiness per queried key only, as in 0.1.0 | It cannot be stored, told to a peer, or summed up as health. The range is now split into regions with equal groups. |
| Write counters in probes | In a large network a floodfill cannot ask everyone whom it has probed. Its reconciliation peers are few, and it asks them at each start anyway. |
| A counter without a MAC | One liar among 40 peers would make nearly every restart a lost disk. |
| A version that a publisher stores after the gap makes the key ready at once | Anyone can store an old authentic record. Such a key waits for a version published a clock skew after the gap. |

Random scenario 472 showed that the peers of a range are not enough: among 25 floodfills, 7 of a key's closest came back with old
disks while its other replicas were paused, and no running floodfill shared a key with them. Each floodfill now also reconciles with
the 8 farthest others. In 5 of 75 scenarios with lost disks (536, 600, 888, 984, 1144), a majority of 5 to 10 floodfills was emptied while all others were
paused, and answered wrongly. No message can tell that from a new network with some founders absent, so the evidence must be local.

| An empty store counts as complete | Result |
|---|---|
| If a majority remembers no write counter (first version) | Those 5 fail. |
| If over two thirds remember none | Would exclude only 888 and 984. |
| Never | No wrong answer, but a new network needs every founder. |
| At a founder's first start, by a marker that is created with the key (chosen) | Both work. |

The marker names the key, because an operator may run `init` and then restore `identity.key`. The verdict is stored at once: a
founder that restarts before the others run stays new, and an erased floodfill that has taken floods does not pass as one of 0.1.0.
A newcomer gains nothing from its marker, since it takes its range from others.

## A floodfill that returns around its removal

Successors of a removed floodfill catch up at once, which is safe only if it acknowledges nothing that a lagging publisher counts.
That was first listed as an unlikely assumption. `CatchUpTest` now pauses all 13 replicas of a key among 40 floodfills until just
before their removal, while 12 routers publish and read. It gave stale answers in three ways:

| Cause | Change, added to those above | Pauses with stale answers |
|---|---|---|
| | None | 2 of 14 (58 to 72 s) |
| A removal rested on a probe up to 12 s old, and the floodfill's first poll still listed it. | The last probe precedes the slot by 2 to 4 s, and a floodfill polls again 4.5 s after its return before it acknowledges. | 3 of those 14 |
| It is listed again 20 s later, and acknowledged to a publisher whose table still had its old entry. | It acknowledges nothing for 30 s after it learns of its removal. | 2 of 29 (64.5 to 72 s, mostly in steps of 125 ms) |
| It returns between the last probes of different floodfills, so only some remove it. | It acknowledges nothing for 75 s if a fifth of its voters lack it. | 0 of those 29 |

The 3 of 14 were first blamed on the third cause; the tables of all routers over time showed the second. The third rule costs
publishes: at pauses of 66.25 to 66.5 s, 10 to 12 of 36 were saved instead of 33 or 34. Waiting out the 12 s instead of shortening
them was not built, because an erased floodfill does not know its downtime, and would always have to wait. A silence was first dated by
the last poll alone, which may be 25 s older, so partitions of 25 s delayed acknowledgments and failed publishes (seeds 730 and 1038).
Heartbeats now date it too. With the changed timing one of the 29 was stale again: floodfills that disagreed on the removal kept some
publishers' tables old for 42 s. So a floodfill that sees its own removal after its return waits 75 s, not 30. Then 0 of 29
pauses were stale (66.1 to 72 s, mostly in steps of 62 ms); in 10 of them 4 to 9 of 432 lookups failed.

## Other failures of the random scenarios

| Seeds | Cause | Change |
|---|---|---|
| 2035, 2643, 2747, 3291, 3675 | Near a rotation, the save under the old routing key reset the publisher's proof-of-work offer to 14 bits, below the price of a new key in a store that is three quarters full. The record would have lapsed at the rotation. | The offer is kept per routing key. |
| 2261 | Most of the closest were removed, and the smaller table displaced a senior, so their successors waited 33 s. | No wait if the members that are still listed make no save in the old table. |
| 2585 | Erased successors knew the former replicas only by position. They also refuse those replicas' announcements, whose age they have forgotten, and so waited 24 s for the listing. | They probe such an announcement, and use the contact for catch-up only. |
| 1868, 3341 | 2 of 7 were erased, and 2 others stopped 1 to 3 s after that restart. Those 4 are a save, so no answer is safe. | The checker applies promise 1's exception to the other lookups too, as the guarantees state. |
| 8 aged Sybils on each of 3 keys: all 565 lookups of one failed | The scenario imports them without notice, so 4 new seniors waited 33 s for publishers that already knew. | No wait for members that were activated a view lag ago, which is how the import now dates them: 0 of 566 fail. |

## A nearly full store

| Rule above 75% | Result |
|---|---|
| No new key (0.1.0) | An emptied replica never catches up. |
| Each peer may add a third of the rest, in a catch-up only ("Count a replica only while it holds what was saved through it") | Catch-up finishes. 3 of the first 130 random scenarios still broke promise 3: a replica that had refused a store for its price never got the record. Outside catch-up, honest replicas would pass one liar's records on until all were full. |
| A key that f + 1 peers list (chosen) | Those 3 pass. A hostile floodfill that plants records on honest ones can raise stores to 90%, where it was 75%. |

## Cost

Reconciliation hashed every shared record for every page. A session now lists a peer's commits after a cursor, and digests only the
versions published since shortly before the previous session. A cursor alone would send every stamp to every peer
([catch-up per key](catch-up-per-key.md)).

12 floodfills and their relays in the simulator, CPU time of the whole simulation on a shared machine, three alternating runs:

| Records held | Measured | 0.1.0 | Now |
|---|---|---|---|
| 531 | 160 s without stores, ms | 303, 397, 384 | 240, 301, 243 |
| 4,061 | The same | 2,015, 2,254, 1,822 | 284, 326, 183 |
| 4,061 | The 10 s after all restart, ms | 1,422, 1,441, 1,395 | 505, 530, 355 |
| 531 and 4,061 | Virtual time until all answer, s | 3.4 and 3.4 | 0.9 and 2.6 |

The first session after a start still covers every record, once per peer. Later ones cost in proportion to the store rate.

Two wrong guesses. Evaluating all open gaps twice a second looked cheap, and took 64% of the time of `CatchUpTest`; they are now
evaluated only for a report with news. SHA-256 over the window still took 29% of `store-surge.toml`'s simulation, although keys and
stamps are hashes already; they are now only mixed with the salt, and the window takes 17%, mostly for range checks.

`store-surge.toml` still loses goodput when its partition heals. In one run on real sockets and 2 cores of a loaded machine, it served
86 of 198 lookups a second in the next 30 s, with both cores busy, and all after that. In a shortened copy, computing digests took 45%
of 182 Java samples around the healing, half at requesters and half at their peers. A session whose range has grown digests every
record, and so does each retry to a silent peer. Sums that are kept per region as records are written were not built.

## Why no read misses a save

For every saved version and every table that a reader may use, the replicas that hold the version or are not ready form a save. That
is true when the save ends, because it is counted in all those tables (R8). Crashes, pauses and partitions change nothing on disk. A
replica that restarts, with any disk, or takes a holder's place in a group, is not ready; as a save is only a count per group, the set stays a
save. It becomes ready by a read, which starts after every save that could still count its predecessor (R7). A read counts only ready
replicas, and those that it lacks are no save (R6). So it includes a ready member of that set, which holds the version.
A majority of one group is a read too, if it is ready in that group.

Replicas that restart together count each other once they have [copied](../docs/protocol/directory.md#catch-up) from all but fewer than a third
of each group, and from one that is ready unless the network has restarted. So they miss a save only if rollbacks have left it on fewer than a third.
`ReplicationModelTest` searches a small model of all this exhaustively, with delegations, rollbacks and shared clock steps,
and finds a stale read without any one of its rules.

## Rules of reconciliation and catch-up

Only a catch-up lists records that are no longer retained. It starts over too if the previous session was none, as does a session for a larger range. Both state the
previous session's range and cursor, and the peer leaves out those entries unless their retention ends within `max_clock_skew`. After a change of the requester's clock, a session starts over without that. An expired version of a service is replaced by a record that has [resumed](../docs/protocol/records.md#the-current-record) after it, and never replaces one (R2).
The requester ignores the records of another network, and skips future-dated ones. Near its [limits](../docs/protocol/overload.md#store-limits) it takes a new key or a larger record only once
several peers have listed it, so that one peer cannot fill its store. A session fails if the log ID changes between a listing and its fetch. A peer replies `BUSY` to too frequent scans.

A **gap** is a set of keys with the same groups, for which a floodfill may lack a saved version. The floodfill is not ready there.
Gaps are stored with the records, except those of a restart, which the next start opens again. Stores, floods and reconciliation are served throughout.

| A gap opens when | For | Sessions count from |
|---|---|---|
| The floodfill restarts, because any disk may have been restored from a backup | The whole range | 3 s after the start, when a lost confirmation counts only with those of replicas that this catch-up has not read |
| The disk is empty or damaged, or is [proven](../docs/protocol/directory.md#disk-verification) to be old | The whole range. An empty disk joins its groups in the scheduled tables anew. | The same, or 3 s after a proof that arrives after the catch-up, when the other replicas have had theirs |
| The floodfill joins a group in place of a removed one | That group | At once |
| It joins a group otherwise, now or in a scheduled table | That group | 33 s later, when every publisher counts the new table; at once if the remaining members make no save in the old table, or the new ones were activated 60 s ago |
| The table shrinks below 8 floodfills | The whole range | At once |

| A gap closes when | Because |
|---|---|
| The peers that were reconciled, and were ready by their coverage, are a read quorum of the groups before the gap or since. It waits up to 2 s for the other current members. | The read meets every save. |
| All but fewer than a third of each of those groups were reconciled and **kept**: ready, or lacking only the catch-up after a restart. The floodfill counts itself. One of them must be ready, unless the network has restarted; then the closest group suffices. | A save survives on a third of a group unless nearly all its holders were rolled back, and promise 1 forbids waiting for fewer. |
| All those members were reconciled, know their groups, and so were all former replicas that they await. Those that have been ready for these keys and have kept their disks must make a read, or a majority of the awaited ones, or include one that has not restarted since. | No other disk can hold a saved version. A replica that was down may have missed a save on the lost disks. |
| After a [recovery](../docs/operations.md#recover-from-losing-half-of-the-floodfills), all its survivors and all current members were reconciled, and the members know their groups. This applies to the gaps of one restart, with a kept disk and within the longest retention of the recovery's time. `state.db` records its end. | The operators have given up all other disks. |
| The floodfill has run for the longest retention since the gap opened, which it stores every 30 s; for one key, for the retention of its record type. A replica that holds no record under the key answers for services only. | What it lacks has expired. |
| For a service's key: the floodfill holds a record of a **fresh** term, and has reconciled ready peers with 5 of the 16 seats, 2 of them senior, at least twice `max_clock_skew` after the gap opened. | Those peers meet every [wide save](../docs/protocol/directory.md#a-hosts-publish), so it refuses retired keys and shows the readers. A fresh term exceeds the lost ones. |
| For a router's key: the router has since stored a version that a clock gives more than the maximum clock skew after the gap. | That supersedes what the key signed before. It does not apply, and such a version is not acknowledged in a gap, for one retention after a [shared step](../docs/protocol/time.md#recent-steps) that is no advance beyond the skew. |

The network has restarted if over two thirds of the floodfill and its peers started at most 5 s before it, or after it.

If a restart's gap closes without a read of ready replicas, answers are **provisional** for the keys of each replica that was missing then: until it is reconciled
or replaced, or the longest retention has passed. So they are after any gap whose read needs peers that are provisional for a missing replica. Attestations have no such flag.

A term is fresh if its number exceeds the gap's opening by twice `max_clock_skew`. From the time that sessions count, or from the start, a replica in a gap stores a service's record or claim, but answers `NOT_READY`.
It acknowledges fresh terms once it has those 5 seats or the record's retention has passed, and all terms after the fence retention. Before the retention, the term number must not exceed the header's date, and no shared step may have occurred, as for a router.

A key that a session skipped stays in its gap. `CatchUp` repeats sessions with a backoff, and the floodfill is not healthy while a gap is in its current range.
