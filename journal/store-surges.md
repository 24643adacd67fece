# Why publishes failed in and after surges

## Problem

`hot-key.toml` on real sockets had publishes that ended `HELD_BY_SENIORS`, and lookups that failed up to 11 s after its surge. With unlimited processors, in the
simulator, it had 79 to 633 violations per run. A few of 10,000 `UPLINK_SURGE` seeds failed a publish. Figures are simulated, one run each, unless stated.

## Replicas refused stores that cost them nothing

Most last relays upload a record to every replica, which then sends only a confirmation. The replica still charged one copy to its flood share, as the least
that a repair might cost. A trace of two seniors showed a loop:

1. Those charges and the lookups filled the share, so the replica refused uploads and raised its price. A refusal costs as much as a confirmation.
2. Its peers stored the records. Their samples found them missing, so they charged several copies per store, and refused too.
3. Reconciliation then took up to half of an uplink, ahead of lookups. Retries kept prices at 18 to 21 bits for about 15 s after the surge.

An eighth of the scenario, with 14 times the publishes instead of 10, on seeds 1, 2 and 3:

| Option | Failed publishes | Violations | p99 of lookups, s |
|---|---|---|---|
| Before | 1,012; 2,558; 834 | 5; 309; 1 | 2.3 to 2.7 |
| The price falls twice as fast | 829; 1,159; 689 | 0; 154; 0 | 2.4 to 3.6 |
| No minimum charge | 0 | 0 | 1.0 |
| **No charge and no price while samples find the records, for up to one uplink's worth of them** | 0 | 0 | 1.0 |

The minimum charge had a purpose: it bounds what a sender can store on single replicas before the first sample. The chosen option keeps such a bound.
Its first version failed `storesToSingleReplicasAreAdmittedNoFasterThanReconciliationSpreadsThem`, because the estimate was reset whenever the price had stopped the sender.
Now only samples lower it. That test's sender, at 1/4 to 6 times its rate, gets 648 to 793 stores confirmed in a minute, against 871 to 1,178 before.
A sender that serves all replicas gets more: 583 against 357 in `floodOfValidStoresStopsNeitherRepublishingNorLookups`.

The whole scenario, on seeds 5, 6 and 7, which were not used for the choice:

| | Failed lookups | Failed publishes | Violations | p99 of lookups, ms |
|---|---|---|---|---|
| Before | 3; 2; 11 | 2,439; 5,122; 4,538 | 188; 633; 79 | 2,046; 2,008; 1,725 |
| That first version, with the next section's changes to the origin | 0 | 0 | 0 | 1,217; 1,347; 1,222 |

Seed 6 also had no failure with the corrected estimate and one rank for cells. A success in the surge takes 31 datagrams instead of 43.

## Relays starved publishes

| Seeds | Cause | Change |
|---|---|---|
| 2027158, 2011542 | After a relay's refusal, the next attempt had the 800 ms of a retry, although its flood was still to come. It returned no reply. | A: every attempt that relies on a flood has 1,200 ms. Only the first is hedged. |
| 2011542 | Four versions of one service retried through the same two tunnels, because a refused attempt counted as progress. | B: progress is counted in responses. |
| 2027158 | Large cells had a worse rank than lookups at each of three relays. | C: all cells have one rank. |

600 `UPLINK_SURGE` seeds from 5,330,000, on which the options were chosen. Failures include the excused ones.

| Option | Failed publishes | Seeds with one | All failed calls |
|---|---|---|---|
| Before | 1,085 | 59 | 47,539 |
| A | 1,002 | | 47,396 |
| B | 808 | | 44,491 |
| A and B | 773 | 54 | 44,138 |
| A, B, and no uploads to all after a refusal | 820 | | 44,694 |
| A, B, and uploads paced by the relay's queue | 1,200 | | 47,170 |
| A, B, and the best rank for builds | 1,275 | 67 | 49,181 |
| A, B, and the best rank for builds and stores | 433 | 31 | 52,124 |
| A, B, and the best rank for stores | 479 | 33 | 47,671 |
| A, B, and one build and one store per 2 s always admitted | 527 | 32 | 46,652 |
| **A, B, C and free stores**, on a later commit | 385 | 36 | 46,218 |

C costs lookups: about 2,500 more fail than with A and B alone. In seed 2008062 the first tunnel took 2.6 s and two responses in a row were lost; nothing here addresses that.

B was wrong where attempts are lost. In seed 5513342, the one failed publish of 3,000 unseen seeds, a service published every 2 s. Each version sent one attempt and then yielded to the next.
Responses now count only while the identity is congested. With that, 3,000 further seeds from 5,600,000 have no violation by a publish, and one by a lookup. The rate before these changes was
too low for that count to show a gain: 3,500 seeds had none either.

## Overload was reported as Sybils

A publish that only the seniors had confirmed ended `BUSY` if one of its attempts had been refused, and otherwise `HELD_BY_SENIORS`, which its publisher does not retry.
Overload can also just delay the attempts, through the pacer or refused builds. The store now asks `TimeoutCause`, like every other timeout. That alone, with no change of timing, corrects seed 1108406.
We infer that the violations on real sockets had this cause; we could not reproduce them on a quarter of the scenario.

## A quarter of the scenario on real sockets

`bdf637e7` and builds near `2dbac3aa` ran side by side, on 4 cores each, with the same compiler options. Here the processors are the limit, and the changes show no gain.

| | Goodput in the surge, per second | Failed publishes | Violations; failed lookups after the surge |
|---|---|---|---|
| Before | 2,523; 2,058; 2,340; 2,258 | 7,221; 10,207; 10,342; 10,015 | 0 |
| After | 2,008; 2,344; 2,093; 2,132 | 11,531; 9,603; 12,987; 11,101 | 0 |

In each pair the run on the upper four cores was the slower one, and that was the new code in three of them. On modelled processors, an eighth of the scenario has 1,376 and 1,397 a second before, and 1,367 and 1,389 after.
Retried publishes keep the processors full for up to 20 s after the surge, and some still end `BUSY` then. The checker excuses those, probably because the scenario's publish factor of 5 counts as five times the demand.

## Prices and offers

| Price | Value | Paid by |
|---|---|---|
| Load | Starts at 8 bits, and rises by 1 for each 250 ms in which paid stores exceed the store or the flood share, 2,048 waiting queries or 512 unfinished writes. Falls by 1 a second, and to 0 after 8 s. | A `STORE` whose upload the replica has to take, unless that is free, and any while the store share is full; `STORE` and `FLOOD` while the last two limits are exceeded |
| Space | From 8 bits when the record store is half full, to 22 when it is full. | `STORE` and `FLOOD` of a key that is not held. After its upload, a record that exceeds both 1 KiB and the held one pays by the bytes in use. |

An upload that is sent to all replicas is **free** while the replica's [samples](../docs/protocol/directory.md#store) find such records on its peers, up to as many
bytes a second as its bandwidth limit. Otherwise it is charged to the flood share as at least one copy.

Each bit above the load price, up to 3, lets a store use one more burst of the flood share's reservation. So the stores that pay most get a full share's room.

A candidate for the flood waits before it asks for the upload or the price: 500 ms if it has a load price or a full flood share,
and 200 ms with 20 ms of queued traffic. A replica with spare bandwidth therefore floods, and the others confirm the store for free.

A publisher solves for one bit more than the lowest price at which its quorums are possible, 1,024 hashes per millisecond.
That margin doubles whenever the price overtakes a solution, or a paid attempt fails without showing a higher price, up to a total of 18 bits. For a space price it solves for at least 18 bits at once.
While its router has a standing queue, a first or early publish waits, except for one a minute. A first one also waits while the latest timer ran 7 ms late.
A first publish under a routing key, or one in the last quarter of its record's lifetime, accepts any price. An earlier update accepts any space price, a load price of 14 bits,
and 2 more after each result of `BUSY`.
