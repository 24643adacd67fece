# Agreeing on the floodfill table

Every router needs the same 2,500 floodfills within 60 s, with no authority, at a few hundred bytes a second. A simulation of
60,000 routers also needs them to hold few *distinct* tables, because it shares equal ones.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| A change log with sequence numbers | Without a leader, no two floodfills have the same order. |
| A majority over whole-table digests | Under churn and clock skew, often no three of five voters match. We vote per entry. |
| An XOR of entry hashes as the digest | It updates in constant time, but it is linear: a seed could solve for another table with the same digest. |
| Pages by index, or by position prefix | One removal shifts every later index page. Ground positions overflow a prefix page. Content-defined boundaries have neither fault. |
| Applying each change on arrival | Every subset of the changes in flight becomes some router's table. We batch them in 10 s slots. |

## Measurements

Membership and exchange only, in virtual time on the tests' `MembershipCluster`, driven by a throwaway program, one run each:
2,500 floodfills, 5,000 plain routers, 20 to 200 ms links, 0.5% loss, 0.5% of the floodfills replaced per minute, clocks off by up to
20 s, and 250 floodfills crashed at 360 s. Traffic is sent plus received by a plain router, with IP and UDP headers. Tables are
the distinct write tables of all routers.

| Version | B/s, third minute | Tables at 180 s | B/s, 420 to 480 s | Tables at 480 s | Heap at 480 s |
|---|---|---|---|---|---|
| Slots by the local clock | 363 | 512 | not run | | |
| Slots by the peers' median clock | 183 | 177 | 1,362 | 17,949 | 1,456 MB |
| The same with clocks off by only 1 s | 185 | 108 | 1,283 | 8,219 | 896 MB |
| More time for mass departures (current) | 154 | 91 | 715 | 177 | 338 MB |

- **Wrong guess: slots by the local clock are enough.** Fast clocks reached a removal's slot before their own 30 s of probes were over.
  A test also found fast readers using a table that slow writers did not know yet, for 8 of 9 seeds. The slot clock, with a listing
  lead of 60 s instead of 50, passes 8 of 8. It makes a return take 75 to 85 s.
- **Wrong guess: skew caused the 17,949 tables.** The run with 1 s of skew had half as many. By calculation, with 128 reports a
  message the last of 250 arrive after 40 s, too late for their slot. The last row has three changes that were not measured apart:
  255 reports a message, one more slot per 100 silent members, and a margin for the slot clock's error.

In the current version no running router was ever unready or isolated in those 540 s. 112 new routers were ready in 0.8 s at the
median and 1.6 s at worst. Without churn a plain router has 45 B/s. Floodfills and candidates send each other 1.0 KB/s per
floodfill, and up to 6.5 KB/s after the crash.

Of 1,080,000 sampled (writer, reader, key) triples, 28 had no write table whose live closest members were all in the reader's
group; 23 were in the minute of the mass removal. Three later runs with 1,000 plain routers had 24, 23 and 31 such triples in
1,080,000 each. In all 78 the reader's group still listed a dead floodfill, and the quorums were sure to share 3 live members. The
criterion was too strict, not R8 too weak: a dead member takes a place from the writer's live members, but also leaves the
reader only 7 from which to take 5 answers.

## Liars that win a poll

If 5% of the floodfills collude, they are the majority of 0.12% of the polls of 5. A few false entries next to a key displace its
replicas, so about 70 of 60,000 routers could have been denied chosen keys at any time. A change that lacks the support of
all voters now needs more evidence. Traffic is from those three runs, in the fourth to sixth minute.

| A contested change needs | Polls in which liars place an entry (calculated) | B/s of a plain router |
|---|---|---|
| Nothing | 1,200 in a million | 149 to 161 |
| A poll of 15 | about 6 in a million | 249 to 269 |
| A second poll of 5 (chosen) | about 4 in a million | 203 to 228 |

Polls without a change cost the same as before. A majority of liars can still withhold changes, for one poll interval.

## A tie is no failure

A member that returns in the slot of its removal can split the floodfills evenly. In a table of under 20, that one entry exceeded
the 5% that may stay undecided, so every poll failed until they agreed. Two random scenarios with forced 400 ms links found it. Up to 3
entries may now stay tied once every voter's roster is known.

## A hole that a test exposed

A poll stopped downloading once under 5% of the entries were undecided. With one lying seed and two honest ones in different
slots, the liar could keep 5% of the floodfills out of a new router's first table. An undecided entry now needs at least two
known opponents. Otherwise the router downloads more rosters, and then asks the floodfills themselves.

## A removal by a minority (not fixed)

Seed 266461 on `feed4dfc` fails 6 lookups 20 to 30 s after 6 of a key's closest return from a suspend of 63 s. Half of both groups
answer `NOT_READY`, which looked like a slow catch-up. No gap is involved: those floodfills are no replicas of the key in their own tables.

| Time, s | Event |
|---|---|
| 67.08 | Floodfills 15 and 21 send their final probes, which fail. |
| 67.17 | The 6 resume. The other 26 send their final probes from 67.22 s on, and keep them. |
| 71.08 | Only 15 and 21 remove the 6. Their own lookups now go to successors that do not know of any removal. |
| 71.7, 74.6 | Their polls show all 6 entries. `RosterMaintainer.filterPollResult` waits for a second poll. |
| 94.5, 96.4 | The second polls restore the entries. |

So a floodfill reads in a table that only it has, for up to two poll intervals (50 s). Its lookups fail if the remaining replicas of a key make no read.
This needs several replicas of one key that return within the second over which the final probes are spread, early enough for a majority to keep them. Of 9
durations from 63.2 to 64.1 s, the 3 from 63.416 to 63.6 s fail. It is a violation of promise 1, and the checker does not excuse it.

| Option | Result |
|---|---|
| Probe removed members 2 s after the slot. If one answers, poll 15 at once and adopt its entry from that one poll. | A prototype passes all 9 durations. Rejected for now, because of the hazard below. |
| Make the second poll follow the first sooner | Not built. The first may still come 25 s after the removal, so it would pass this seed only by the phase of its polls. |
| Let a reader fall back on its previous table | Not built. It leaves the votes alone, but each reply must be counted in two tables, and the read lease must hold for the previous one. |

The hazard was found by reasoning, not in a run. A returned floodfill learns that it may have been removed from a poll that starts at least 4.5 s after its return
(`LocalRoster.isRemovalPossible`), and refuses stores if its entry is disputed. That relies on the removal staying visible until then. If the
removers restore the entry after 2 s, the poll can miss the dispute, while a router that polled in those 2 s reads in the table without
the entry. Saves would then count a floodfill that this reader has removed (R8). A fix must keep the removal visible for that poll, also when it is slow or repeated.

## Rare limits

- If a third of the floodfills fail just before a removal, the others have prepared it and cannot learn its outcome. The member then does not serve until those return or are removed.
- A returned member has not prepared its own removal. If a floodfill bridges a partition, that member alone can remove a side that serves, until two polls undo it.

## Rules of removals in detail

A removal or an activation that a poll did not show comes at least 60 s after it, and saves count in the previous table for
another 60 s. So no save leaves a table's replicas within 120 s. Three rules keep that true:

- A floodfill that finds over two thirds of its table silent is **cut off**: the others may remove it. In a table of over 100, so is one whose [census](../docs/protocol/membership.md#counts)
  has not proved within 50 s that it reaches a third. No poll counts for it, and it revokes those since the silence began. A larger side keeps its tables current, under the rules for [splits](../docs/protocol/membership.md#splits).
- Suspects are probed only now and then, so a floodfill that was unreachable may be removed sooner after its next silence. Its
  polls do not extend the 120 s for the [probe gap](../docs/protocol/membership.md#removal) of a table of twice the size.
- A publisher that has just started knows no previous table. A floodfill that has joined a key's group in the last 60 s, or whose groups have shrunk, therefore
  refuses stores while the removed and silent members of the previous groups make a read quorum.

A floodfill that finds a member silent or opted out gossips a removal time at least 60 s ahead, and the earliest one wins, unless its sender's time is over 10 s behind.
Gossip alone removes no one (R14). At that time the member is **due** only for a floodfill that has itself seen 3 probes fail over 30 s, or 2 in a table of over 100, the last
sent within 4.5 s. Failures count together only within the **probe gap**: 60 s, and in such a table 1 s more per 11 members. If the floodfills' median time jumps by over 10 s,
or this floodfill resumes from a suspend, every removal delay starts again.

One reply or `BUSY` clears a suspect. So do 2 of 5 other floodfills, and half of those that reply, if they reach it (`PROBE_INDIRECTLY`). A report is **corroborated** once none of
them does. Only then does every floodfill probe the member, so one that is slow or lacks some links draws few probes (O4). `RemovalSchedule` has the timing of probes and counts.

A member that replies *opted out* does not count as silent, so any number can be removed together. Every removal leaves enough of them for a table of 3. Such a member edits its roster until its removal.

| Step | Rule |
|---|---|
| Prepare | A floodfill stores each entry that is due by its own probes, while it reaches over two thirds of the table. An opted-out one stores its own too. No message causes this. |
| Confirm | It answers `CHECK_REMOVAL` with yes from the fsync for as long as the member stays due, and for members that its confirmed roster lacks. |
| Remove | It removes the member once a [count](../docs/protocol/membership.md#counts) shows that over two thirds of the table confirm, opted-out members included. The count must have begun within the count timeout, and the member must have failed a probe within 45 s. |
| Withdraw | It withdraws the entry if the member has not been due for 10 s and the count timeout of a table of twice the size, over two thirds of the remaining table are reachable, and more than half of that table list the member. For a reachable member, no removal may be held. |
| Delete | It deletes a completed or withdrawn entry after 120 s in which over two thirds of the table were reachable, and no removal was held. |

Until then the floodfill is also [cut off](../docs/protocol/membership.md#table-states) if over two thirds of the table without its prepared entries are silent.

Silent members may have completed a removal that this floodfill has only prepared, or has withdrawn, and then count in a smaller table. The **reduced table** lacks
the other members that have a prepared or withdrawn entry and are reachable. It keeps opted-out ones that were prepared only after a [loss](../docs/protocol/membership.md#splits).
The silent members **may serve** in it if they are a third of it and at least 3, or 2 that are half of it. A single member fails its polls, and 2 of 5 or 6 make no read.

| Rule | Further condition in the reduced table |
|---|---|
| A silent member is due | For 30 s, the silent members have been too few to serve. Otherwise the removal is **held**, which has the effects of a refusal. |
| Removing a [lost third](../docs/protocol/membership.md#splits) | More than half are reachable, or the silent members are too few to serve. |
| Counting confirmations | The same, with members that do not confirm as silent. Opted-out members stay in the table for this count. |
| Renewing the [majority lease](../docs/protocol/membership.md#splits) | Half are reachable, or vouch. |

A floodfill **vouches** for a member that it lists, unless it has prepared the removal or is cut off. In these cases a floodfill answers lookups and acknowledges stores only for 60 s from
the start of a count in which a third of its table vouch for it, and a third of the table without its prepared entries. It works as a client meanwhile.

| Case | Counts |
|---|---|
| It has restarted, or returns from a [long silence](../docs/protocol/directory.md#store) | After its first poll, and 4.5 s later. Acknowledgments wait for the second. |
| It has opted out | Every 20 s. |
| Some members have opted out, and over two thirds of the others, and at least 3, are silent | Every 20 s. |

A removal that too few confirm is **refused**: other floodfills reach the member, or lie. It then takes as long as that of a [lost third](../docs/protocol/membership.md#splits).

## Rules of splits in detail

A floodfill that reaches both sides counts for both, so the one that wants to remove asks every reachable member about a sample of 32. A member has **lost** another that it has removed,
or that has opted out, or that it has not reached for as long while a third of its table was silent. Its own downtime counts here. It says so only once it has [prepared](../docs/protocol/membership.md#agreement) the removal.

Where the other replicas make no save without the lost ones, the successors' [gaps](../docs/protocol/directory.md) date from when those stopped acknowledging: 500 s before the removal by default.

A candidate can be listed before the split is detected, so the other side may not know it. The **common table** is the table without the members
that were established during the split. All rows apply to it too, and such a member refuses the stores of every key for which the
silent members make a read in the common table. A refused removal of at least 4 members, or of half, starts a common table too, from 60 s earlier, but blocks no admission.

Votes state the start of a split. If most voters were split by some time, a router's saves also count in the common table of that time, for 60 s after the poll. Voters that were established
after it abstain, if it is within the longest retention and 2 of 5 or 3 of 15 others report it. Such a floodfill takes that time over.

A floodfill is **degraded** while it would be split if opted-out members were silent, or while fewer than 3 members serve. It is then unhealthy, and so is a
router whose latest poll had mostly degraded voters.

## Limits of membership in detail

- Identities that stay until they vote, and are then half of the electorate, stop the network by quitting. So can newcomers in a network with at most 8 older members.
- After a fast growth the electorate may be only 16. The crash of 9 of them then stops any number of younger members, until they return or the operators declare a recovery. Opting out first avoids that.
- If 5% of the floodfills lie in concert and 5% are silent, they falsify up to 5% of a router's roster until its next poll in
  about 4 of a million polls (calculated). A new router trusts the majority of the seeds.
- Departed seeds cannot be told from unreachable ones. While most seeds and the honest founders are silent, 3 hostile ones (2 among up to 5) choose a new router's table. That lasts until most seeds answer.
- Founders that have lost their rosters, whose record stores do not show the growth, and that hear from no holder of a backup, cannot be told from a network that never grew. They serve new routers as one until a
  holder reaches them, and for good if they admit a volunteer first.
- Floodfills that are restored to a time before a removal vouch for the removed ones. If both together are a third of the old table, and return behind one partition, they serve in it.
- So can members that miss one removal and are removed in the next, if the floodfills of both removals return behind one partition. That takes a table of over 100, or others of the second removal that had only prepared the first.
- If floodfills fail between the preparation of a removal and 120 s after its withdrawal, and that member is back, they are removed by the thresholds of the reduced table: 4 of 13 like a lost third, and 2 of 5, 3 of 7 or 6 of 13 only by the operators. The same holds if the member has opted out.
- Liars that are a third of the table together with the silent members delay a removal as their silence would.
- Liars that are half of an indirect probe's replies delay a removal until that floodfill's polls make it: in 0.15% of the probes
  if 5% of the floodfills lie, and in 7% if 20% do (calculated).
- A member that over a third of the floodfills reach stays listed ([measurements](missing-links.md)).
- The third rule of the [table states](../docs/protocol/membership.md#table-states) needs floodfills that remember the previous table. It fails if the publisher and most of a key's new
  replicas all restart within 60 s of the removal, while a reader is cut off with the old ones.
- Volunteers that joined a side with at most half of the floodfills are listed by that side alone after a long partition. A publisher that has such a
  listing cannot save keys of which they would be 5 of the closest, until its polls undo it or the others adopt it.
- Candidates that keep answering probes from 6,144 address prefixes can fill the candidate limit, which takes over 4 hours.
- Anyone can fill the own address prefix. Its other routers then stay relays, and a floodfill that moves there is removed.
- If all floodfills change their addresses at once, none can announce it to another.
