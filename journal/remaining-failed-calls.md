# The remaining failed calls

## Problem

3 to 5 of 10,000 random scenarios failed calls inside the preconditions. Of 33 such seeds from recent commits, 29 failed on `e0e319d7`, and 5 fail on
`04c7e751`. We traced attempts, replies, builds, polls and gaps. Any change of timing hides most such seeds, so each fix has a focused test.
**Harsh** seeds below come from a patched generator that always selects 2% loss and round trips of up to 400 ms per link.

## Causes in the routers

| Seeds | Cause | Change |
|---|---|---|
| 278646, 278814; probably 248150, 248566, 249118, 276822 | A router repaired no cell for 5 s after any uplink queue. At 2% loss, a response of 4 fragments is then lost in 1 of 5 attempts, and only 3 attempts fit into a call. | A loss that a later cell proves is repaired without slack too. |
| 240595, 280435, 331091, 430099, 877075 | A filling store raised its space price by about 3 bits per round trip. The publisher used 3 or 4 attempts to follow it, and its doubled margin then asked for up to 21 bits. | A margin ends at 18 bits, and a space price gets all of it at once. |
| 267948, 287096, 624629 | A call inherited the publisher's backoff of up to 8 s, and sent no attempt after the replicas had recovered. | Each call of the application resets the backoff. |
| 244556; also 246506, 267948, 287096 | After a restart or a suspend, a floodfill refuses stores until up to three polls have ended. Each waited 2 s for silent peers, and a poll of 5 often failed. | While saves wait for it, a poll asks 15 and waits 0.9 s, as at a start. |
| 266461, 860893 | Suspended floodfills returned during the final probes. One or two others removed them, and read the wrong replicas for 25 to 30 s. | A reply of a removed member counts as the first of the two polls that restore it. |
| 271334 | The relay sample held only 2 floodfills. They became standby first hops, through which no path exists. They never failed, so every tunnel through the recovered sticky hops was retired. | Such a sample yields no first hop. |

These changes add 59 lines to netdb-core.

### Link repair without slack

240 harsh `UPLINK_SURGE` seeds from 800,000. Failures include the excused ones. Slow lookups began at 22 s or later, as the surges end, and took over 5 s.

| Repair without slack | Failed lookups | Failed publishes | Slow lookups | Failing seeds |
|---|---|---|---|---|
| None | 33,346 | 1,178 | 4,035 | 8 |
| **Gaps** | 29,093 | 979 | 3,245 | 3 |
| Gaps, and a missing last fragment after 200 ms | 29,582 | 1,038 | 3,408 | 2 |
| All, unless the router is overloaded | 34,496 | 1,093 | 3,729 | 2 |
| That, and gaps always | 32,948 | 1,098 | 3,491 | 1 |

The counts of failing seeds are too small to rank the variants, so we chose by the other columns. On 240 other seeds from 810,000, the committed change took
failed lookups from 15,271 to 13,402, slow ones from 1,208 to 817, failed publishes from 274 to 295, and failing seeds from 4 to 3. It is not measured on real sockets.

Our first guess was to delete the condition on slack. On 200 seeds that raised the excused failures from 29,321 to 34,284. Deleting it only for
retransmissions gave 29,757, because no receiver reported its gaps.

### Prices

Limiting the margin to 18 bits fixed three seeds, but not 240595 and 877075, whose time went into attempts. Paying a space price's margin at once,
on 500 harsh `SMALL_STORES` seeds from 800,000:

| | Publishes over 5 s | Over 7 s | Failed |
|---|---|---|---|
| The limit alone | 1,144 | 58 | 1 |
| **And 18 bits at once** | 90 | 2 | 0 |

A new key in a store that is over half full now costs 262,000 hashes on average instead of 512 or more, and these seeds take 80 s to simulate instead of 58.
We did not try the same for load prices, which rise with what publishers pay.

## Causes in the checker

These changes widen excuses.

| Seeds | Why no router can succeed | The checker now |
|---|---|---|
| 9 of 700 `SUSPENDS` seeds, such as 830229 | Since `a656e132`, a reader denies no record that is live by the time before a shared step. A suspend of most floodfills looks the same. A minority that ran throughout and agrees with the new time may lie, or may have stepped earlier. | Excuses `UNAVAILABLE` for a key without a live record, if the reader was suspended for over the skew, half of the floodfills were suspended or down meanwhile, and the former time has a live record or another epoch. |
| 240390 | 7 of 9 floodfills restarted, but 3 of them were paused and sent nothing. The others could not know that the network had restarted. | Does not count those toward a restart of the network, for failed calls only. |
| 106316 | The publisher's clock was 25 s ahead when it signed, and the reader's 50 s behind. The history has only the offset at the end of the publish, which was 0. | Uses the record's date, if that is within the skew of the true time. |
| 835660 | The publisher's clock was corrected while most floodfills stayed 15 minutes ahead, so it kept their time. | Counts that publisher as sharing the error. |

## Open causes

| Seeds | Cause | State |
|---|---|---|
| 235542, 880862 | As a surge ends, three attempts in a row get no response, and each waits about 3 s. We did not trace where they are lost. | Fail. |
| 269526, 876822; 248982 | Relays or replicas still refuse 6 to 10 s after a surge, or refuse more than the checker's overload allows. | The first two fail. With 880862 and 883966, 3 of 1,500 seeds of `UPLINK_SURGE` and `SMALL_STORES` were surges that failed. |
| 883966 | A late build and its replacement both completed, with the same first two relays. Those refused every attempt, and nearly all other builds were refused. | Fails. |
| 258543, 868463 | The seniors were cut off, and the record had apparently expired by the reader's clock, which was 25 s ahead. The clock was corrected under 2 s before the deadline, and its verification waited 2 s for silent peers. | [Corrected](tolerated-clock-errors.md). |
| 274352 | The reader dated its queries 23 s ahead, apparently by samples from a step that had been undone. Replicas had then stepped back by 50 s, and dropped the queries as future-dated. | [Corrected](tolerated-clock-errors.md). |
| 668441 | Failed publishes stored a version only in the old epoch, because the new replicas were paused. A reader accepted it, and had to refuse the older version after the rotation. | [Corrected](tolerated-clock-errors.md). |
| 271247 | A partition healed during the final probes, and half of the floodfills removed 1 to 6 members. Those found their entries disputed, and refused stores for 75 s. | Its scenario passes with 80 other seeds; see [early removals](early-removals.md). The 75 s remain. |
| 233356 | A version's date was ahead, apparently inherited from a forward step. A backward step during the publish made it future-dated. | [Corrected](tolerated-clock-errors.md). |
| 284368, 330342 | A partition broke all tunnels, and the first new one took 5 to 7 s. The lookups repeated on the broken tunnels every 400 ms and then sent nothing for 2 s, in 330342 although a new tunnel existed. We infer an empty hedge budget. | Pass by their timing. |
| 312266 | After a restart with an empty disk, a poll, two clock probes and a survey each waited for paused floodfills. | A floodfill's first sample now waits 1 s instead of 2. The scenario passes with 80 other seeds. |
| 246506 | 3 of 4 floodfills lost their disks, and had no relay sample for 15 s. | Unchanged. The scenario passes with 80 other seeds. |
| 4815915 on `b628d9e2` | All replicas were rolled back. We infer that the reader had remembered the lost version in a call that its wrong clock then failed, so the history does not show why it refuses the older one. | Open. |
| 4969796, just before `07ee83a6` | 2 of 7 floodfills were erased, and still had gaps 14 s later, after a partition of 2 and during a pause of 2. | Not traced. |
| 4521002, 4546474, 4567146, just before `37985dea` | Every copy of the reader's version was lost. In the two traced seeds, a new version was saved 1 s before the deadline and another call of that reader found it, so the checker no longer excused the waiting call. | Open. |

By the code, a floodfill whose first pings fall into a partition excludes those relays from its pool until their next versions, which would explain the sample in 271334.
Ignoring a round in which no relay answers would let a flood of false records direct repeated pings at a third party (R13), so we kept the rule.

241260, 258187 and 270774 no longer failed on `e0e319d7`, and are not traced. On `04c7e751`, 1,600 seeds from 890,000 have no violation.

## Runs of 10,000 unseen seeds

| First seed | Commit | Seeds that fail | Of those, with a reported wrong answer |
|---|---|---|---|
| 260,000 | `3fa850d2` | 4 | 1, an error of the checker |
| 270,000 | `ccef4aef` | 7 | 0 |
| 280,000 | `270a3547` | 5 | [1 real one](false-clock-jumps.md), and 1 error of the checker |
| 290,000 | `56f709fd` | 6: 290531, 292236, 296716, 297219, 297471, 299302 | 0 |
| 1,000,000 | `75f95b93` | 2: 1005982, 1007974 | 0 |
| 1,100,000 | `bdf637e7` | 3: 1103050 (promise 3), 1107148, 1108406 | 0 |

The last three commits differ in two rules, so these counts do not show that the corrections above have lowered the rate. In 292236 a version inherited a date that a second
step made future-dated; the others are not traced. On `56f709fd`, 4,400 seeds from 900,000 on, with shared clock steps, rollbacks, retired keys or combined faults, had no wrong answer.
Six failed: 900138 and 907978, which are [fixed](readiness-by-version.md), and 909546, 914096, 919628 and 919691.

## After the corrections to clocks, membership, stores and attempts

| First seed | Seeds | Commit | Seeds that fail |
|---|---|---|---|
| 2,000,000 | 19,200 | `a6b0eaa7`, before them | 8 |
| 1,200,000 | 10,000 | `4941aa70` | 2 |
| 1,300,000 | 20,000 | `e6a0605a` | 4 |
| 1,400,000 | 16,000 | `e6a0605a` | 1, of the 15,900 that we read |
| 1,500,000 | 10,200 | `f67bb8de` | 0 |
| 1,600,000 | 10,000 | `22e01853` | 0 |
| 1,700,000 | 9,700 | `4b3db08f` | 1 |

None reported a wrong answer. Six of the eight later failures have causes that remain, so we expect about 1 failing seed in 10,000, and the two clean runs were partly luck.

| Seed | Cause | State |
|---|---|---|
| 1201580 | The floodfills disputed both the reader's former time and its corrected system clock, and it kept the one further from theirs. | Corrected in `62448ce8`. |
| 1304554; probably 4521002, 4546474 and 4567146 | A backoff left 173 ms for the last attempt, although a new version had been saved. | Corrected in `01747c6c`. |
| 1208402 | New versions overtook two responses. The retries asked for several copies, at 2% loss, while two tunnels broke. | Open. Asking for one copy after a newer record has arrived is not tried. |
| 1305456 | A clock step restarted the call after 3 s, and a partition then broke all tunnels. | Open: [the first tunnel](floodfill-survey.md#the-first-tunnel-after-a-partition). |
| 1313118 | In a surge, all tunnels of one identity refused. After three refusals the call waited behind newer ones. | Open. |
| 1318113 | 2 of 8 floodfills had been down for 62 s, and one had joined. Replicas withheld acknowledgments in turns for 6 s, as not ready. | Open; the gaps are not traced. |
| 1408281 | Most replicas of a key restarted in pairs while one was paused, and stayed not ready. | Open. It resembles a documented exception that the checker does not excuse. |
| 1709021 | After a suspend of 70 s into another epoch, a reader did not trust a record that was dated within that time. | Not traced. |

## Observed cases and their extent

Here calls end `BUSY` or `UNAVAILABLE` inside the precondition.

| Case | Extent |
|---|---|
| `redwater.toml` on 1,000 one-core machines | 18 calls, beside 28.8 million lookups; see [performance](development-figures.md#real-machines). |
| A sudden crowd on very slow replicas, with 15% faulty floodfills, or while false crowds exhaust the [limit of pushes](../docs/protocol/attestation.md#sudden-crowds) | Some lookups fail for up to 10 s. |
| Busy keys saturate their replicas, on machines with little reserve | Lasting failures of 0.2% of the lookups, in 1 of 5 seeds; see [overload](overload-on-sockets.md#1000-simulated-machines). |
| All one-core machines start together under full load | Lookups fail for about 30 s, and publishes for longer; see [performance](development-figures.md#real-machines). |
| Many aged Sybils arrive at once, on one-core machines | 3 calls; see [performance](development-figures.md#real-machines). |
| A partition leaves a reader with one floodfill and few relays | In 1 of 200 seeds, its first tunnel came too late. |
| A partition separates a router from its relays, on links of up to 400 ms | The median lookup takes 6.4 s, so a second fault can fail it. With 2% loss alone, none of 1,600 lookups failed. |
| Relays crash in two waves, each just after the publisher's builds, on such links | The publish [fails](bugs/1147-open-seeds.md). |
| Both first hops answer probes and discard responses, on such links | Lookups [fail](bugs/1150-hostile-and-refusing-relays.md) until the router leaves those hops. |
| All of a pool's last relays reach only a few floodfills, or forward only pings | Its calls [fail](bugs/82-disconnected-last-relays.md) until the tunnels are replaced. |
| All replicas of a key are restored, save a version, and only then get the proof of the restore | Its lookups, and a service's publishes, [fail](bugs/460-save-before-a-late-proof.md) for one retention from the proof. |
| Many volunteers have joined one side of a long partition, which has at most half of the floodfills | Some publishes [fail](bugs/461-listing-by-half.md) while the floodfills disagree on them. |
| Most replicas of a key are away for over 120 s, and return just after their delayed removal | A reader's lookups [fail](bugs/463-return-just-after-a-removal.md) until its next poll, up to 25 s after the removal. |
| Each router of a network of 4 lags for a quarter of the time | Some publishes [end `BUSY`](bugs/1149-smallest-network-with-lag.md). |
| 20,000 routers join at once | Their own lookups fail until they have joined, for up to 80 s on release 0.1.0. |
| A flash crowd and 300 times the stores fill the uplinks of all floodfills | 4 of 80,000 lookups and 18 of 3,017 publishes in `hot-key-overload.toml` with seeds 1 to 6, without a violation. |
| A surge ends, on thin and lossy uplinks | 19 lookups that began in the next 5 s, in [one simulation](bugs/1146-busy-after-a-surge.md). |
| A surge leaves most services waiting to publish, on busy processors | Publishes fail for 50 s, in [two simulations](bugs/1121-publish-backlog.md). |
| A surge ends, on real sockets | 1 call in each of 2 of 24 runs; see [overload](overload-on-sockets.md#real-sockets). |
| A partition heals after a store surge, on real sockets | 1, 18 and 112 violations in three runs of `store-surge.toml` on shared hosts; see [overload](overload-on-sockets.md#real-sockets). |
| The calling router's whole process is paused or starved at a call's deadline | The result [comes when it runs again](bugs/1148-late-calls.md). |

Of 3,500 unseen seeds of `netdb scenario explore`, 9 had violations: 6 of 2,500 from 20,000,001 on `61c2c3a4`, and 3 of 1,000 from 21,000,001 on `a7a57023`. Five failed calls, and four had saves without the quorum that the checker expected.
All but one, which is fixed, have the trigger of [known issue](../docs/known-issues.md) 257, 460 or 461. A seed reproduces only on its commit.
On `95dcfacd`, 7 of 3,000 seeds from 22,000,001 had violations, among them of promises 1 and 3. In six, the founders are restored as in known issue 257. In seed 22000415 they are erased, and 3 lookups fail for a cause that is not traced.
[The journal](remaining-failed-calls.md) lists rarer failures: a few calls each, mostly after a partition, in a surge, or while replicas catch up.
