# Large tables and large losses (bug 541)

Simulator figures are from single runs with the scenario's seed, on 2 or 3 cores of a busy host. Removal times are over all pairs of a running and a crashed floodfill.

## Problem

After the loss of 28% of 2,500 floodfills, 60% of the removals were complete after 300 s, nearly every floodfill had its own roster, and a quarter of the tables were over 30 s old
([the earlier runs](bounded-membership.md#where-it-stops)). Every table change rebuilt the roster and the table. In the simulator's profile of that loss, 60% of the time was the floodfills' tick,
and 40% was looking up each suspect and each census probe in each table, every second.

## The limit

The budget leaves about 18 queries a second. R14 needs each floodfill's own probes, and two of them 30 s apart, since a gossiped removal time may be false. For 700 of 2,500 that is 1,400 probes,
and 7 counts of 250 down to 60 queries, about 900. With 15 s until gossip has spread, the least time is about 145 s. For a quarter of 10,000 it is about 7,700 queries, or 7.5 minutes (calculated).

## Design

| Part | Why |
|---|---|
| Two failed probes instead of three in tables of over 100, and none in between during a mass departure if it would be 30 s after the first | The final probe is also the recent one that the removal needs. |
| Removals wait until the loss is known (`LossDiscovery`) | A count near its threshold fails if a few dead members are still in its population. |
| Final probes go to the first 200 due members by position, and a count covers the first 100 | All floodfills prepare the same batch, so it succeeds as a whole. |
| A count asks a member that disagrees again | One failure costs about 10 further queries at a loss of a tenth, and more near a third. |
| Preparations are not rounded to 30 s, and a full batch is counted at once | The rounds only bound the cost of ordinary churn. |
| A voter matches a sketch against all of its versions, and else returns its own | Rosters that are several batches apart cost one or two queries instead of their pages. A crafted sketch costs the voter up to 2,100 hashes. |
| `SortedIndex`, whose copies share chunks, under rosters and tables | A change copies its chunks and 16 bytes per other chunk, and hashes only its pages. |
| `SuspectSet` keeps its counts per table | Thresholds cost a tick no lookup per suspect. |

The time between two failed probes had no bound, although the member distrusted its polls for only 60 s after an outage. Both now follow from one **probe gap**. `SilenceModelTest` searches all orders of
outages, probes and polls, and each of its 4 rules has a counterexample when it is left out. The cost is that a floodfill whose polls fail answers for 60 s instead of 120 s, for 8.5 minutes after an outage among 2,500.
Two outages that meet both probes still remove a member that has never stopped, and that took three before.

## Results

| Scenario | Before | Now |
|---|---|---|
| `loss-2500.toml`: removal, 50%; 99%; last | 60% after 300 s | 150; 187; 205 s |
| Distinct tables, and floodfills that could not save | Nearly one each; 24% | At most 14; none |
| `removal-storm.toml`: removal, 50%; 99%; last | 113; 126; 142 s | 97; 125; 185 s |
| Queries sent; served | 6.1; 3.6 million | 5.8; 4.1 million. **The target of 4 million sent is missed.** |
| `churn-10000.toml` | Not run | No failed call or violation; removal 88; 103; 105 s |
| `churn-2500.toml` | No failed call or violation | The same; removal 79; 134; 173 s |

In `loss-2500.toml`, 91 of 5,222 lookups and 139 of 272 publishes still fail, without a violation, and they go on failing after the removals. So many dead replicas leave some keys without a quorum.
The storm's first transmissions are 2.0 million for counts, 1.4 for probes of suspects, 0.8 for gossip and 0.7 for the census. Its 8 failed publishes were not traced, and no lookup fails.

A temporary benchmark replaced 4 members per change, and timed the roster, the table, an endpoint test and a range:

| Floodfills | 2,500 | 10,000 | 25,000 |
|---|---|---|---|
| Time per change, before; now | 3.4; 0.24 ms | 12; 0.5 ms | 27; 0.75 ms |
| 18 further write tables, before; now | 2.7; 0.4 MB | 10.6; 0.5 MB | 28; 0.7 MB |

The earlier figures omit each table's lazily built set of keys. The time still grows with the table, by the chunk list and the manifest.

The parts were not measured one by one, except as follows.

## What failed, and wrong guesses

- **Holding each member for a limited time** released those of ordinary churn at different moments on each floodfill, and each release started a count: 11 queries a second for 40 s, and 169 tables. One hold for all gave 18 tables.
- **Retransmissions of counts never happened under load,** because waiting requests kept the bucket full. They may now use a quarter of the polls' reserve. With that and the next two items, 5 batches took about 80 s instead of 100 s.
- **A probe gap of one probe per member** was too short, since the table shrinks while the last batches wait (calculated). It is twice that.
- **All floodfills verified the same reports first** once suspects were sorted by position. The order is random again. That was not why 1 in 20 runs of `LargeTableTest` with 120 of 200 crashed cut off a floodfill for up to 3 s.
  Its census then needs most of the population, and now draws without repeats. Of 24 salts, none does now, and 2 do on `957d2c6a`.
- **Sketches of position ranges** would take about 15 queries for 300 adjacent removals, against 28 for their pages (calculated), so they were not built.

## An independent check

Each figure is one simulated run of the membership protocol alone, against `957d2c6a`. Every run stayed within 300 queries in 10 s.

**Bug 750.** A mass departure left 30 s or more between a member's only two probes, and all floodfills send the final one together. So the outages needed no careful timing.
While other members crashed, 10 had two outages of 25 s, 25 s apart:

| Table; crashed; loss | Of the 10, removed by some floodfill: `957d2c6a` | Without a second probe | With it |
|---|---|---|---|
| 300; 60; 5% | 0 | 9 | 0 |
| 600; 120; 5% | 0 | 5 | 0 |
| 800; 80; none | 0 | Not run | **5** (bug 751, open) |

The second probe is now omitted only if it would be 30 s late. It costs no time: the crashed members are gone after 97 instead of 102 s among 300, and 120 instead of 133 s among 600.
A rule by table size failed, because a table that shrank below 750 sent all its second probes between two batches.
From 750 members on, the bound on all probes of one suspect leaves no room for an earlier probe. `957d2c6a` sent one after 30 to 40 s, whose cost in large tables was not measured again.

**Bug 752, open.** With pauses of 20 s in every 30 s, and without the second probe, a tenth of the floodfills removed a running member that the others kept. One needed 62 s to list it again.
For 2 s none of its write tables had that member, which acknowledged stores throughout (R8). No wrong answer was shown. The second probe removes this case, but not the slow return of a partial removal.

| Other checks | Result |
|---|---|
| 150 floodfills: 10% loss with replies 0.5 to 1.5 s late; 5% loss with repeated pauses or one-way outages | No removal, as before |
| 30 of 150 behind a one-way partition for 100 s, in each direction | They stop serving before they leave any write table, as before. |
| The last router's return after `IsolationTest`'s partition of 33 of 100, 24 salts | Over 3 s in 17, against 14 before; at most 10.2 s, against 9.6 s. The test's 3 s never held in general. |
| `MassRemovalTest`, 3 salts | The last of 540 tables is complete after 114, 116 and 128 s, so its limit of 120 s depends on the salt. |

## What remains

- Floodfills idle for 25 s after the discovery, until the last member has been silent for 30 s. Verifying the second half of the reports in the order of positions would hide that.
- A request holds 100 positions. Shorter ones would save half of the counts, but colliding prefixes could block a removal.
- The simulator's profile is now flat. A membership query costs about 100 µs of one core, so `loss-10000.toml` needs hours of processor time, and ran [on real machines](#a-quarter-of-10000-on-real-machines) instead.
- The stalled removals on saturated real machines were not reproduced. At 4 queries a second, the former probes and counts of 250 members took over 250 s, and the present ones take about 140 s (calculated).

## A quarter of 10,000, on real machines

**Question.** Do 7,500 floodfills remove 2,500 crashed ones, and no other, within the budget and near the calculated 7.5 minutes? One machine needs hours for `loss-10000.toml`. Its 165,000 queries a second need about 40 machines of 4 cores.

One run of `604155f5` with `--setup 60s`, on machines that were held for 39 core-hours:

| | Result |
|---|---|
| Removed | Exactly the 2,500, by each of the 7,500 |
| After the crash: first; 50%; 90%; 99%; last | 202; 366; 469; 484; 515 s. The calculation gave 450 s. |
| Queries of one floodfill | 22 a second, the budget: probes of suspects for 180 s, then final probes and counts for 290 s |
| Median machine | 19% computing, 17% in the kernel, 56% idle |
| Wrong answers; lapses | None |
| Failed lookups | 179 of 12,340, all for keys outside the precondition. They went on at the same rate after the removals, since that commit repairs no key. |
| Failed publishes | 141 of 469, which count the retries for such keys |
| Violations | 6: three calls that ended up to 534 ms late, and three first publishes of router records in the setup |

The median host's timers were up to 1.2 s late. It runs 85 floodfills per event loop, which all change their tables together; we did not trace that.

## Counts in two sets of voters

**Problem.** After [voters by age](electorate.md), `removal-storm.toml` took 5.1 million served queries instead of 4.1. We suspected the second probe of bug 750, but those probes go to dead members and are not served.
The counters showed 2.8 million queries for counts, and a trace of three floodfills showed each count twice. For 15 minutes after a first start or a promotion there are two sets of voters, which differed by 5 of 2,490 members.

**Change.** The sets are nested, so a population that reaches the larger set's quorum proves both. A first count does that if its least sample is at most two thirds of the two separate ones. Repeated counts, whose failure blocks a removal, stay separate.
`VotingAgeTest` fails without the joint sample, and also if that uses the smaller quorum.
An independent review found the proof sound. With 3 or 4 sets, a repeated count can join the later ones too, because its first proof makes it bounded. That can only delay a removal.

| The storm with 2,600 routers and 10 lookups a second, seed 201, one run each | Before | After |
|---|---|---|
| Queries for counts | 2.77 million | 1.49 million |
| All queries: served; sent | 4.63; 6.65 million | 3.32; 5.07 million |
| Half of the removals complete, in the time of the run | 249 s | 234 s |

Heartbeats that carry the gossip would save 0.6 million queries but no datagram, since the gossip still needs a pull, so that was not built.

## Schedule of probes and counts

A floodfill that finds a member silent or opted out gossips a removal time at least 60 s ahead, and the earliest one wins, unless its sender's time is over 10 s behind. Each
floodfill [prepares](../docs/protocol/membership.md#agreement) the removal then if it has failed 3 of its own probes over 30 s, or 2 in a table of over 100, the last sent within 4.5 s. Failures count together only within the **probe gap**: 60 s, and in such a table 1 s more per 11 members. An overloaded floodfill counts a failure only once a later probe has been answered. One reply or `BUSY` clears a
suspect. So do 2 of 5 other floodfills, and half of those that reply, if they reach it.

A report is **corroborated** once none of those 5 reaches the member either. Only then does every floodfill probe it, so a member
that is slow or lacks some links draws few probes (O4). A floodfill whose own latest probes fail acts on any report, which finds a
partition sooner. Repeated probes are 4 s apart, up to 40 s with many suspects, and at most 25 a second from all floodfills together, or 1 per 40 s from each. Among over 44 suspects in a table of over 100, the final probe replaces a second one that would be 30 s or more after the first, as it always is from 750 members on. A return between
two probes can go undetected, so that two short outages cause a removal.

A member that returns during the final probes can be removed by some floodfills only. So a floodfill probes the members again 5 s after
it has removed them, or 4 of over 32. A reply counts as the first of the [two polls](../docs/protocol/membership.md#polls) that undo the removal, and the second follows at once.

If the floodfills' median time jumps by over 10 s, or this floodfill resumes from a suspend, every removal delay starts again.

The **census** is a floodfill's random probes of the last minute: one a second, and 13 while a proof is about to expire. In a table of over 100 it must prove
a third, or the floodfill is cut off, and half, or its [majority lease](../docs/protocol/membership.md#splits) is not renewed. A proof dates from its oldest probe, and silence
before it cuts no one off. The census omits suspects, except from when they are over two thirds, or one answers a cut-off floodfill, until under 12 of 16 probes are answered.

| Table | Prepared removals are counted | A member that does not confirm |
|---|---|---|
| Up to 100 | At once | Is asked 5 more times, 0.5 s apart |
| Up to 300 | 10 s later | Is asked every 3 s, for 6 s and 1 s per 22 silent members, and then replaced. A first count ends at 3 times the smallest proof, and only a second one refuses. |
| Larger | 10 s later, at multiples of 30 s; in each slot if 0.5% of the table are due | The same |

A count covers the first 100 due members by position, at once if there are so many, while the next 100 get their final probes. First counts run one at a time, and so do repeated ones.
While members fall silent at a quarter of the budget's rate, all removals wait, for at most a third of the probe gap and half of the time. The **count timeout** is 0.1 s per member of the table, from 10 to 120 s.

## Limits of large tables

- In a table of over 100, a member that returns just after its removal was prepared may neither serve nor be removed for up to 140 s. A split is detected later by the time
  that finding the silent members takes, and one that members bridge only by the second count. Its start is dated back by the former.
- A large loss costs each floodfill two probes per member, and a count per 100, so its removal takes minutes ([measurements](large-tables.md)).
- A side with little more than a third of thousands of floodfills is cut off until it has found the others silent.

## Rules of counts

A count asks members in random order. A sample **proves** a quorum if a table with one agreement too few gives it with a probability of at most 10⁻⁹. Otherwise it
grows until it is exact, which it always is in a table of up to 32. Members that are known to be silent, `BUSY` or unanswered count against the quorum.

The **census** is a floodfill's random probes of the last minute. In a table of over 100 it must prove a third, or the floodfill is cut off, and half, or its
[majority lease](../docs/protocol/membership.md#splits) is not renewed. A proof dates from its oldest probe. The **count timeout** is 0.1 s per member of the table, from 10 to 120 s.
