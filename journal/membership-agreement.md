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
