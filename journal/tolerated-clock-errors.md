# Tolerated clock errors that add up

## Problem

On `bdf637e7`, steps of most clocks were among the most frequent causes of failing seeds. Nearly all of those seeds had two steps of 25 or 50 s in opposite directions.
Each is within the skew of 60 s, and their difference is not. We therefore selected the seeds whose scenario has two such steps of floodfills.
Of the first 700 from 3,100,000 on, 12 failed. With the first six corrections below, 2 of all 894 did, and those led to the next two.

## Causes in the routers

Each correction has a test that fails without it. Their effects on the failure rate were measured only together.

| Seeds | Cause | Correction |
|---|---|---|
| 1107148, 2000172, 3060620, 3109900 and 6 more; we infer 274352 and 733196 | A step of 25 s disputes nothing, so a reader's median keeps it for up to two polls after its end. The replicas then stepped by 50 s the other way, and dropped queries that were 75 s off. | A query may be two skews ahead, and a recent forward step of most floodfills does not age it. A poll that disputes the median starts a probe; that part has no test of its own. |
| 3559276; we infer 292236 and 233356 | A version inherited the date of a forward step, and the replicas, now behind, refused it. | It is signed again with the current time. |
| 3307372 | A save was withheld because such a step followed its signature. | A save stands across a change within the skew, like a read. |
| 3032140, 3037744; we infer 296716 and 914096 | A router kept a correction of 5 or 25 s for ever, because no poll disputed it. Records then expired by its system clock alone. | A poll that confirms the system clock starts a probe, and a system clock that agrees with the median replaces it. |
| 3002475 | A restarted floodfill saw 10 of 30 verified clocks at its time, and 2 more 50 s away. | Verified clocks vouch for any time within the skew, if most replies agree with it. |
| 258543, 868463, 668441, as described in [the earlier list](remaining-failed-calls.md) | See below. | A read counts if either time shows its record as live. A reader retains a record that spans a rotation. |
| 3451472 | **A wrong answer.** Two overlapping steps of a minority, during an outage, each moved a publisher 50 s back without a quorum. It superseded its live record with an expired one. | Such steps may not add up beyond the skew. |
| 3585452 | The publish time kept an offset of +25 s while the router refused the floodfills' -50 s. | A refusal drops the offset. |
| 2005429 | A probe ended at 6 of 7 replies, of which 3 had run throughout, and took one machine's suspend for the network's. | It awaits replies that could change that. |
| 3406133, 3420317 | A poll from before a suspend ended an isolation, and `a0c91429` delayed the next by up to 10 s. | The usual interval bounds that delay. |
| 3457452 | **A wrong answer.** A publisher's clock was corrected while all floodfills stayed an hour behind. It kept their time, and superseded its live record with an expired one. | A system clock that the floodfills' former time confirms now precedes the wall time, which deletes a condition. |
| 3635084 | A router kept an error of 50 s until its next poll after the floodfills' correction. | The checks every 2 s apply from half the skew. That alone left the seed failing; they now start a probe on the same condition as polls. |
| 3624335 | 3 of 6 samples were 50 s behind, and restarted replicas dropped the queries that they dated. | Of two middle clocks the later is the median. A sample with a wrong majority still does this. |

We had blamed 258543 and 868463 on a verification that waits for silent peers. No verification is fast enough for a correction just before the deadline.
The lookup already had a read, and needed only to judge it by the system clock.

Seed 3077740 reported a stale answer. The publisher had returned `UNAVAILABLE`, but the history recorded the result of a router's own publish before the check of the clock. `d9535a49` has ended that.

## Options for the date of a query

Only the last was built.

| Option | Verdict |
|---|---|
| The later of the median and the origin's wall time | It shows the origin's clock error (R12). |
| A date that follows a falling median slowly | The offset is the same for all identities of a router, and shows when it polled. |
| Two skews in both directions | A last relay could always take its late sample after 128 s instead of 68 s. |
| **Two skews ahead; behind, only after a forward step of most floodfills** | The origin chooses the date, so the first bound protects only the filters. They now take 24 MiB instead of 18 at the highest rate (calculated). |

## Options for the inherited date

| Option | Verdict |
|---|---|
| Inherit only up to the time before recent steps | A publisher that restarts on a slow clock knows of no step, and would shorten its record's life again. |
| Accept records that are two skews ahead | Retention, epochs and the closing of gaps all rest on one skew. |
| **Sign again after a refusal by a third of the seniors** | It costs a round trip, and only when readers would refuse the record too. |

## Runs

All seeds are from 3,000,000 on. The patterns of the last row are a quarter of all seeds.

| Code | Selection | Seeds | Failing | Of those, caused by time |
|---|---|---|---|---|
| `1dedf6f2` | Clock steps, suspends and `COMBINED` | 12,900 | 8 | 3: 3406133, 3420317, 3421195 |
| About `6c8e59f1` | The same without `CLOCK_STEPS`, with `ROTATION` and `LAPSED_SERVICE` | 7,900 | 1 | 0 |
| `19195ee2` | Shared steps, suspends and `COMBINED` | 5,400 | 1 | 1: 3624335 |
| `19195ee2` | Two steps of 25 or 50 s, unseen | 236 | 0 | 0 |
| `19195ee2` | Two steps that overlap or follow within 5 s | 1,680 | 4 | 4 |
| With the correction of 3457452 | The same among 900,000 seeds, partly seen before | 3,723 | 4 | 4, none a wrong answer |
| `d039d589` | Clock steps, suspends and `COMBINED`, all but about 300 unseen | 12,000 | 2 | 0 |

## Open causes

| Seeds | Cause |
|---|---|
| 3407307, 3802224, 3993099; we infer 3444399 and 3977264 | A partition breaks all tunnels, and the first new one comes too late. |
| 3432491 | A floodfill restarts in an outage. Its clock takes about 3 s, and its first tunnel 4 s more. |
| 3447628 | A publisher added an offset of 25 s to a shared step of 90 s. The checker allows for the step only. |
| 3626444, 3762860 | Most floodfills restarted within a second of a step, and later took its correction for a backward step. [The guarantees](../docs/guarantees.md) state such a failure, and the checker does not excuse these cases. |

## Size

We found no smaller design with the same safety. Ignoring every step until the peers have run for as long as its size would unify the probe's rules, but a
suspend of the whole network would then cause an outage of its own length. One list of samples and one state per guarded call removed about 50 lines, and the corrections added more.
