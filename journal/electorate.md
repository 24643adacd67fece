# Who votes, and how long a loss blocks the table

Figures are from single simulator runs with 100 to 300 floodfills. "Before" is `e02cbef9`.

## Problem

| Scenario | Before |
|---|---|
| 110 newcomers join 100 floodfills, and quit after 5 minutes | None is removed. From 4,460 s every call fails, although all 100 run. |
| 35% of 120 floodfills crash | No removal or admission for 72 minutes, and 2.9% of the lookups fail meanwhile. |
| The same with 0.5% churn a minute | Over half are silent from 2,050 s, and 89% of the lookups fail at the end. |

Every member had a full vote from its first day, and the majority lease followed the lifetime of router records.

## Votes

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Limit the table's growth | At 50% a day, attackers need two more days. At 50% a month, 3 founders need 17 months to become 2,500, and attackers that fill the quota lock honest volunteers out. |
| Weights in proportion to age | Samples would have to be drawn by weight, and the exact hypergeometric proof would be lost. Weights also change with every clock. |
| The oldest third votes | Five newcomers per member are half of that third. |
| Age relative to the newest member, or to the 16th oldest | It needs no clock, but one removal can then change most of the voters. |
| Voters only for the removal of a lost third | Newcomers with over two thirds would still cut the old members off, and remove them behind a partition. |
| **A subset of the table, by opt-in time, for every threshold** | Chosen. Counts, the census and their proofs run unchanged on a smaller table. |

The 16 oldest always vote. That is the trade between the two goals, which conflict in a small network: 9 old members survive any number of newcomers, and the departure of 7 founders stops no grown network.
With 32, a network would need 17 old members. Wide polls ask only voters, or the silence of the newcomers would isolate every router and so block their removal.

A promotion changes the voters without a message, so floodfills differ by their clocks and by their downtime. `PromotionModelTest` searches two sides with three age classes, and has a counterexample for each rule:

| Rule left out | Counterexample |
|---|---|
| Former voters count too; settlement waits; settlement needs two thirds | The promoted side removes the old members, which still count only themselves. |
| Cutoffs are stored | Newcomers are removed while they are down, come of age, and return behind a partition. |
| Voters decide service; voters decide removals | One side counts members and the other voters. |

The first draft also settled only after the removal of every long-silent member. The model found no counterexample without that rule, so it was not built.
The model has no bridges, no members that change sides, and not the minimum of 16.

## The loss timeout

Any duration of the lease is safe. It only decides for how long a minority answers, which [must end](bugs/20-sides-never-merge.md#why-a-minority-must-stop-answering) before the majority replaces it.

| Change, each with those above it | Last failed lookup after the loss of 35% |
|---|---|
| The lease is the service retention | 1,780 s |
| A minority acknowledges nothing in its second half, and successors date their gaps from then | 1,280 s |

The first row was expected to suffice. But the successors of keys that had lost their quorum then waited another retention, since the lost replicas might have saved until their removal.
`LossModelTest` enumerates the lost replicas and the time of a save, and finds a late save without either half of the second row.

A lease of 5 minutes would have met the same time without it, but a minority would then stop answering for live services. Separate leases for routers and services were not built: every floodfill would have to keep the former table for an hour.

**Renewals.** For 30 s after a start or a pause, only a poll renews the lease, and polls are over 20 s apart. The shorter lease showed that twice, as failed publishes in explored seeds:

| Bug | The lease stopped acknowledgments between two polls, because | Fix | Salts that failed: `957d2c6a`, before, after |
|---|---|---|---|
| 721, seed 5245 | A pause ended just before its second half. | A poll renews it from 35 s earlier. | 0 of 4, 3 of 4, 0 of 6 |
| 722, seeds 6796 and 7116 | A clock step followed a restart, after which the wall clock dates it. | That change of state starts a poll. | 0 of 6, 5 of 6, 0 of 6 |

**Cost.** If over half of the voters are down, the rest stop saving after 7 minutes and answering after 15, instead of 70. Router records that are still live are unavailable from then on, against promise 1.

## Results

| Scenario | Failed lookups | The last one | Violations |
|---|---|---|---|
| The newcomers quit at 310 s; a second seed | 0.1% in 5,000 s; 0.5% in 900 s | 420 s; 420 s | 0 |
| 35% crash; a second seed | 1.9% in 2,100 s; 5.2% in 1,700 s | 1,280 s; 1,280 s | 0 |
| The same with churn | 1.0% in 5,700 s | 1,290 s | 0 |
| 45% of 300 crash, in a run of 300 s | 30%, as before | At its end | 0 |
| 55% leave within 2 minutes, or half restart | As before, until they return | At their return | 0 |
| 55% are down for 80 minutes | 83%, against 56% | At their return | 8, against 68 |

The 8 are services that the minority had saved after 5 minutes, and that outlived its lease. A quarter of the services still lapse after the loss of 35%, because the removal comes after their lifetime.

## A false `SAVED` after a restore

In seed 71100128, 5 of 6 founders returned to disks from before 5 volunteers had joined. They confirmed the founders' roster to each other within 1.5 s, and restored the grown one from a backup at most 1 s later.
Two new routers joined in between, kept the table of 6 for 12 and 15 s, and counted a save in it. Erased founders already waited 5 s for a backup, but restored ones look like restarted ones.

They now vote *awaits backups* for that time, which only a new router heeds. Voting *erased* instead was tried first, and delayed routers that follow a recovery or the departure of all later members.
Founders with a recovery are exempt, so that it takes effect at once. Founders whose backups list a later member are [bug 257](bugs/257-restore-drops-later-members.md), which stays open.

## An independent check

| Check | Result |
|---|---|
| 16 founders, which are all voters and seeds, leave or move after 30 members have joined | **Bug 700, fixed.** Wide polls asked only the old voters, so some routers never got a table again. 4 of the 6 cases of `VoterDepartureTest` failed, and none on `957d2c6a`. The whole table now names the voters to ask, and decides nothing itself. |
| 13 of 16 founders are restored to before a growth, in 18 or 19 floodfills plus 3 to 7 newcomers; or all 16, in 23 plus 7 | **[Bug 257](bugs/257-restore-drops-later-members.md#with-an-electorate) is more frequent**, and open. |
| 120 random schedules of three partitions, crashes, restarts and opt-outs, among 3 to 16 founders and 16 to 32 newcomers | In 3, a publisher's tables lacked a serving floodfill. In 2 of them publishers had just restarted or reconnected, and in 1 a member was listed as the split began. The protocol covers both by refusing stores, which this check did not observe. |

## What remains

- Identities that wait 30 probations have full votes. Only the limits per address prefix bound their number.
- A side with most members and under a third of the voters stops, which the checker reports as failed calls.
- Bugs 18, 330 and 430 now need voters in the roles that any member could take before, but are not closed. The tests of 257, 330, 430, 461 and 463 still fail as expected.

**Bug 702, open and not traced.** In a grown network whose partition has under a third of the members but a third of the voters, the checker reported 502 violations of promise 3 and 18 of the save quorum, although no poll
showed a removal. `RemovalEstimator.massOutages` counts members, so it probably assumes a removal that the voters block. `scenarios/voter-third.toml` reproduces it.

## Rare limits

- A floodfill without stored cutoffs takes those of the last two promotions. They differ from the others' if removals have been blocked for longer.

## Rules of the electorate

Every share of a table on this page, such as a third or half, is a share of its **electorate**. The other members are replicas too, and serve only while they reach it.
So newcomers can neither block a removal nor make one, however many they are.

| Rule | Detail |
|---|---|
| Age | A member votes 30 probations after its opt-in, or once it has half of the network's age. The 16 oldest members always vote. |
| Promotion | The cutoff for the opt-in time advances once per probation, and at most every 4 [loss timeouts](../docs/protocol/membership.md#splits). |
| Joint phase | A floodfill stores its cutoffs, and each threshold must hold for all of them. It drops the former ones a loss timeout after the promotion or its start, while no removal is blocked. |
