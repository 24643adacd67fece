# Recovery after many floodfills lose their disks

## Problem

On `7b8dd2c8`, 11 of seeds 100,000 to 111,999 failed calls in the patterns for retired keys, mass outages, membership changes and even
splits. So did 16 of the retired-key seeds from 80,000 to 99,999. Traces of gaps, polls and answers on that commit showed seven causes.

| Seeds | Cause | Change |
|---|---|---|
| 102698, 103786 and most others | All reachable floodfills of a table of 3 or 4 lost their disks. No router record was left until the hourly republish, so none served a relay sample, and 2 other floodfills make no tunnel. | Votes report the loss, and routers republish. |
| 103274, 108874 | One floodfill missed a removal, and needed two periodic polls, about 30 s, to adopt it. A catch-up without a read quorum waits until every member knows its groups. | The query of a catch-up makes that member poll early. |
| 102410 | A removed floodfill that was no founder returned with an erased disk. It refused reconciliation until it was listed again, 22 s later, and its successors awaited it. | A volunteer that has run before serves reconciliation at once. |
| 87274, 88746 | Erased floodfills voted for the founders' roster with which they had started, and were most of a poll. Routers dropped every later member for 25 s. | Those votes do not count for a router whose roster has changed. |
| 101729 | A new floodfill's gaps were split by the current table, in which it had no range. Sessions copy only the scheduled range, so regions on its border stayed open, and delegated stores there were refused. | The scheduled tables split them too. |
| 103523 | A reader had accepted an unsaved version behind a partition. The replicas had an older one, which had expired, so the reader did not use its copy. | A confirmed read allows the copy. |
| 111046 | The checker counted floodfills as restarted although an overlapping crash kept them down, and so assumed a restart of the network. | Corrected. |

Each change has a directed test. Those of the first four rows and of 103523 were run on `7b8dd2c8`, and fail there.

## Relays without router records

| Option | Result |
|---|---|
| Complete an empty sample with floodfills | Not built: the fallback does that already, and 2 are too few. |
| Use the routers that poll as relays | Not built: a poll carries no identity, and its source may be behind a NAT. |
| Republish when most voters report a loss | Not built. If 20% of the floodfills lie, they are most of 6% of the polls, which is about 9 times the stores of router records (calculated). |
| Republish when all voters do | Violations fell from 141 to 0 in 103786, and from 7 to 1 in 102698. One floodfill that kept its records is a source for the others. |
| That, and members of a small table sample without a backoff for 30 s (chosen) | 0 in 102698. Before, a retry came every 4 s and first asked one floodfill, which could be the absent one. |

## Erased founders outvoted the network

Seed 1103050 broke promise 3 on `bdf637e7`. We had inferred that the erased floodfills did not know the record's holder. The trace showed more: 7 of 16 founders
were erased and 6 paused, so a poll of the seeds had 6 stale votes for the founders' roster and 3 fresh ones, which are not over a third. The erased founders confirmed that
roster to each other, and then voted fresh. Within a minute the running routers had dropped the 6 later members, 4 of which were running.

| Option | Result |
|---|---|
| Erased votes count as silence | Not built: a network whose founders are all erased could never restart. |
| Wait for 3 founders that kept their roster, if any reply shows another | Not built: one liar could block a restart, and 2 erased founders of 3 would wait forever. |
| Erased voters count toward the quorum, and abstain beside any other voter (`c8fa0cb1`) | 1103050 and 909546 pass. But a review showed by a test that one lying founder then chooses the roster of 6 erased ones. |
| They abstain beside 3 other voters, or 2 of up to 5, which a poll trusts anyway (chosen) | 1103050 passes, and so do directed tests of it and of the liar. 909546 on `56f709fd` still fails with this change, so it had fewer such voters. |

In that case the erased founders could copy from the floodfills that a minority names without adopting its roster, because records are signed. That is not built.

## Result

The 625 retired-key seeds from 80,000 to 99,999 had 16 failures before and none after; the changes were made on some of them. That run went
on by mistake to about seed 155,000, because `--count` counts only the scenarios of `--pattern`. So this pattern's seeds below 160,000 are no longer
unseen. Three of those 1,700 failed; [polls-during-changes.md](polls-during-changes.md) has their causes.

## All rules for erased founders

- A founder whose roster has no later member, once it has polled the seeds and the founders, restores any authentic backup, unless the last later member has left since,
  or a recovery removes all of its later members.
  It stops answering, collects newer backups for 5 s, polls the members of the newest, and catches up as after a lost disk.
- A founder stores the time of its latest backup, so a later one from before its start proves a restore. It restores that backup if the members that its roster lacks make a [split](../docs/protocol/membership.md#splits) in it,
  and its roster has gained none since the start.
- An erased volunteer restores a roster that lists it, if the seeds have voted *erased* for it for 5 s. The founders' polls then count its vote.
- Erased founders confirm the founders' roster to each other only if no backup has arrived within 5 s of their start.
- A founder that restarts without later members, and has had no recovery, votes *awaits backups* for those 5 s. A new router ignores such votes.
- The range in a kept `records.db` gives a lower bound of the lost table's size. If the later members of such a table would make a [split](../docs/protocol/membership.md#splits), the founder takes no table from erased votes,
  and discards a stored roster of founders. That does not apply if it has seen them leave, or if a recovery whose survivors are all founders is no older than its newest record, less the clock skew.
  Volunteers that have lost their rosters say so with `REPORT_ROSTER_LOSS` after each failed poll, and do not count toward that split. The bound is exact up to 9 members, and grows by about 8 with each doubling of the table.
- A member ignores a founder's vote for the founders' roster while it holds that founder's backup.
- A founder that has seen the last later member leave votes *later members left*. One that has lost its disk learns of it from a poll in which most voters, and at least 2 of 5 or 3 of 15, are such
  fresh founders. Only their votes for the founders' roster count after a restore.
- A router that remembers no later member votes *only founders*. Another ignores that vote if the later members of its table would make a [split](../docs/protocol/membership.md#splits). If most votes of a poll are such,
  it also refuses every grown roster that lacks so many of them, until a poll succeeds or it restarts.
- After a recovery whose survivors are all founders, it votes *recovered* with the recovery's time instead, and only the later members that were established after that time count toward the split.
  The backups up to that time are obsolete. A founder whose roster loses its last later member by a recovery has seen it leave. Both hold after the recovery is taken out of the network file.

## Rare limits

- A former member can make founders that were erased together restore an old roster, if no newer backup arrives. If most of its members have left, the operators must declare a recovery.
- False reports of lost rosters make founders that keep only `records.db` form a network, as if they had lost that too.

## Backups and the flags of votes

A founder that has lost its roster, or is restored to a time before the network grew, knows only the other founders. So each of the first 16 founders gives the members a
**backup** of its roster while that has later members: all entries, or 60 with the oldest later members first. Only the founder can compute its MAC.
Members keep offering their backups to each founder, also after its removal.

A founder that finds only founders in its polls restores the newest authentic backup, unless the later members have left since, or a recovery has removed them. It stops answering,
polls the backup's members, and catches up as after a lost disk. A backup that is newer than the last one it remembers issuing proves a restore.

Erased founders must not form a second network beside the grown one. So they wait 5 s for backups before they confirm the founders' roster to each other, and refuse it
if the range in a kept `records.db` shows a table whose later members would make a [split](../docs/protocol/membership.md#splits). Volunteers that have lost their rosters too send `REPORT_ROSTER_LOSS`,
and do not count toward that split. A vote states why its roster has no later member ([details](erased-floodfills.md#all-rules-for-erased-founders)):

| Flag | The voter | Effect |
|---|---|---|
| *Awaits backups* | Is a founder in the first 5 s after a restart | A new router ignores the vote. |
| *Only founders* | Remembers no later member | A router ignores the vote if the later members of its table would make a split. |
| *Later members left* | Has seen the last later member leave | A majority of such fresh votes lets an erased founder accept the founders' roster. |
| *Recovered* | Has had a recovery whose survivors are all founders | Only members that were established after the recovery count toward the split, and earlier backups are obsolete. |
