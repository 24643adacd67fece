# A service repairs its own key

**Problem.** After a random loss of a quarter of 1,000 floodfills, 3% of the keys had lost replicas that make a save. Their successors had no read to catch up from, and refused lookups and publishes
for 13 minutes beyond the removal. The hosts had noticed the loss in their tables, and kept publishing in vain: 43% of all publishes failed, and 35 of 1,000 services lapsed.

**Why a publish was not enough.** A retired key and a host with an old list of readers publish fresh records too, and the lost replicas may have been the only ones that knew better.
The survivors cannot tell a crash from a partition behind which 9 seats have just saved a removal. So a repair needs changes to be saved on more seats than other records.
[T10 and T11](claimed-terms.md#rules) say so, and had been modeled but not built.

## What changed from the modeled rules

| First form | Built | Why |
|---|---|---|
| A wide save has n - f of each group, added | It lacks at most 4 seats, in groups of any size | Networks of up to 6 floodfills then need no more than an ordinary save, and a wide save stays one while the groups grow. |
| | Or at most one senior | Otherwise silent Sybils in the closest group block every new delegation and withdrawal. |
| A restricted record is not saved without one | It is served, extends the lease and is renewed, but its call is `UNAVAILABLE` | The service stays reachable. The model has this as a further step. |
| One wide save per term | One per term and routing key, also for a record with a generation | The first form trusted the offers of retirements to reach a new epoch's survivors. Those may have missed a narrow renewal too, and a retired key then repairs the key (`EACH_EPOCH_NEEDS_A_WIDE_SAVE`). |
| A replica becomes ready when it acknowledges a fresh record | It is ready while it shows one | No state per key, so nothing to bound or to store. It needs the wide first record of a generation (`FIRST_RECORD_OF_A_GENERATION_NEEDS_A_WIDE_SAVE`). |
| The lookup before a new generation may end with a repair read | Not built | A host that has never signed in its generation waits for the retention. A lookup has no way to tell that its key has no read. |
| | A term number above its header's date is not fresh | It continues a thief's or a stepped clock's number, and may precede the gap. The model has no such clocks. |

New searches combine the repair with a restored host and replays (799,404 states), replayed records of a stolen key (1,364,973), a table change (1,040,316) and a rotation (624,125). None finds a violation.

I first wanted the claim of a new generation to need no wide save either, and only its result to be withheld. The model shows the price (`NEW_GENERATION_NEEDS_A_WIDE_SAVE`): the unsaved record is lost with
its holders, the older key repairs and saves, and the holders return and hide that save.

## How wide

2,000,000 random placements per cell, in which each of the closest group is a senior with probability 1/3. The last column is the share of all keys.

| Wide save | Impossible with 5% silent | With 20% silent | No read and no repair, 25% lost |
|---|---|---|---|
| None: an ordinary save | 0.005% | 2.6% | 1.6% |
| 11 seats | 0.08% | 11% | 0.16% |
| 12 seats | 0.42% | 23% | 0.037% |
| 12 seats, or the seniors' part of a confirmed save | 0.35% | 18% | 0.18% |
| **12 seats, or 7 seniors** | 0.41% | 22% | 0.047% |

The earlier estimates assumed disjoint groups, and were 5 to 10 times too low at 5% and at 25%. With 12 seats, every publish that the guarantees promise is still saved.
The first two columns are the cost: they apply to a delegation's first publish, to withdrawals, and to the first record of a private or delegated service in each term and epoch.

**Rejected on paper.** *No wide save for a first publish* lets a key that is held only by the survivors repair. *A lease that exempts long-silent replicas* must exceed the time of a removal, by which they are gone anyway.
*A term number that jumps ahead of the clock* would save the wait of 2 skews, but the next gap's bound would have to cover it.

## The host

The earlier rule republished within 30 s of the table change, and again a minute later. Both are too early: for 60 s a save also counts in the table that lists the lost replicas, and for 120 s no term is fresh.
`KeyRepair` replaces it for a service whose replicas have lost 5 seats or more by removals, and kept a repair read.

| The remaining replicas | Publish after | It claims |
|---|---|---|
| Make no read | 130 s, plus up to a tenth of the lifetime | At once |
| Make a read, which silent ones among them may deny | 130 s, plus up to a quarter of the lifetime | In place of a lookup, or after gaps have refused its store |

Each service draws its own delay, and the windows exceed the poll interval, so the time shows neither the host's poll nor its other services. By calculation, a loss of a quarter adds
1.6% of the services over 66 s and 36% over 165 s, which is 1.4 times the usual rate of publishes; a loss of a tenth adds 0.12 times.

## Results

`loss-25.toml`: 1,000 floodfills and 1,000 services, a quarter of the floodfills crash at 10 s. One run each.

| Seed 1 | Before | After |
|---|---|---|
| Failed lookups of 30,092; the last at | 836; 880 s | 229; 290 s |
| Lapses | 35 | 0 |
| Failed publishes | 1,312 of 3,044 | 180 of 2,049 |
| Most publish calls in 10 s, in the 5 minutes after the removal | 93 | 41 |
| Stores in the worst 10 s, over the run's median | 8.3 | 13.7 |


Seed 2, for 700 s and only after the change: 60 of 21,002 lookups failed, the last at 260 s, and no service lapsed. The worst 10 s are a larger multiple than before, although there are fewer calls; a repair is
a claim and a store, and the median no longer has the retries. The absolute rate of stores was not compared.

| Other scenarios, one run each | Before | After |
|---|---|---|
| `loss-35-with-churn.toml`: failed lookups | 110, the last before 1,320 s; stopped at 3,050 s | 79 of 11,410, the last at 1,080 s; 54 lapses |
| `scenarios/crash-repair.toml`: failed lookups of 16,048 | 312 | 234 |
| Its failed lookups from 300 to 420 s of the run | 83 | 35 |
| Its failed publishes | 122 | 74 |
| Its violations of promise 1 | 177 | 99 |

In the last scenario, one region has 2 silent members of both groups and loses further seniors. Its table shows a read, so its services take the long window, and routers' keys and missing keys are not repaired at all.
The earlier version ran with the modes `drop` and `stall`, having no audits to evade. The violations are **bug 830**, which both versions have: promise 1 excuses successors without a source only if half of the former closest group was removed.

## A shorter window after a small loss

The windows were sized for the loss of a quarter. After the eviction of 5%, 36 of 600 services in `silent-5.toml` waited for up to 165 s to avoid a surge that could not happen. The window is now at most the lifetime
times the share of the table that was lost since the save, but at least 30 s, which hides the host's poll. `RepairWindowTest` calculates that no smaller loss causes a higher rate of publishes than that of a quarter.

| `silent-5.toml`, one run each | Before | After |
|---|---|---|
| The last failed lookup | About 360 s | 320 s |
| Failed lookups; failed publishes; lapses | 1,396; 60; 0 | 1,336; 60; 0 |

**The target of 300 s is still missed.** The hosts learn of the evictions from 146 to 180 s. The replicas refused all claims until about 270 s, because no term is fresh for two skews (T11).
The host counts those from its own poll, since it does not know when each replica learned of the removal, and its window follows. A last host that learns at 180 s is beyond 300 s even without a window.

## Why services lapse

A renewal is due with 60 to 120 s of its record left. To see how long one fails, a temporary log had every store and claim of `crash-repair.toml` with 250 floodfills, 2,500 services, a crash of 28% and seed 521. One run;
its renewals are early, so nothing lapsed. Times count from the crash.

| Event | s |
|---|---|
| Hosts learn of the removals | 74 to about 112 |
| The first renewals that had failed are saved: until then a save also counts in the table that lists the crashed replicas (R8) | 138 |
| Those that had failed since the first 75 s, 46 in all | 37 by 192, and the other 9 from 210 to 235, when terms are fresh (T11) |

Of 153 renewals that failed and were then saved, 65 failed for over 60 s, and 31 for over 120 s. **So the wait for the removal and R8 alone exceed the slack of any renewal,** also for a key that needs no repair.
The retries are not the cause: their delay is at most an eighth of the record's remaining life. After a lapse it is up to 24 s. `silent-20.toml` has a lifetime of 132 s, so 12 to 24 s of slack against evictions that take minutes.

**The target of no lapse stays missed.** It needs about 240 s of slack: a renewal every 400 s, with 40% more stores, or records that outlive a dead service by 3 more minutes (both calculated). Neither was tried.

50 later renewals failed one call and were saved by the next. That fits a store that gaps refuse, whose claim follows only after the call's timeout; we did not trace it.

## Limits

- A service whose renewal is due in the 4 to 5 minutes without a read still lapses, and returns with the repair.
- Keys without a record stay unanswered for the retention, since nobody repairs them.
- Peers see only the gap's region, so a repaired replica is no source for a later successor.
- A repair read tolerates no liar. It takes the loss of every honest holder to use that, and a repaired replica confirms no result.

## Independent check

Two devnets of 31 floodfills and 7 other routers, one process each, on 3 cores without added delay. The lifetime is 6 minutes and the skew 5 s. Ten floodfills are lost, which hold 9 to 11 seats of every service.
Each case has 3 services. During the last change before the loss, surviving floodfills with 2 to 5 of its seats are cut off. Readers take a new client identity every minute, so that no version memory hides a stale answer.
Times count from the loss; the removal comes at 80 to 90 s.

| The ten are cut off for 270 s, with one host | Result |
|---|---|
| A public, private or delegated service with a running host | Found again after 159 to 190 s |
| Single publishes, also from a router that does not know the service | `SAVED` from 134 to 143 s |
| A retired key, or a list from before a removal, on its former host or a new one, with or without a valid host | Never saved or found, and the removed client reads nothing |
| The host is restored to before a removal | It repairs nothing, and is `REJECTED` after the return |
| The host among the ten saves a public record | The repair supersedes it, also after the return |
| That host removes a client, or publishes a new delegation | Never `SAVED`. The earlier delegation repairs the key, and is retired by the returning claim. |

| The ten are killed, and restart after 290 s | Result |
|---|---|
| The host restarts during the gap | Found again after 130 to 148 s |
| A removal of a client, or the master key's withdrawal, during the gap | It repairs the key after 131 to 147 s, and holds after the return |
| A waiting standby is the only host, or the host registers a new delegation during the gap | No repair: both need a lookup first |

The simulator showed two regressions against `604155f5`. Both followed from the rules.

- [Bug 960](bugs/960-narrow-claim-retires-keys.md) is open. A claim that lacks a wide save is still a retirement on the replicas that granted it, so beside silent replicas the renewal of a key stops the service.
  The call said only "too few replicas answered", and now names the cause.
- [Bug 961](bugs/961-confirmed-answers-after-a-repair.md) is fixed. One liar suffices to let a retired key repair, and the results were confirmed. `REPAIR_AND_LIAR` has no lost disks, so it had opened no gap.

`QuorumPolicyTest` now enumerates all sets of replicas, in every overlap of the groups and in networks of 3 to 7. Each repair read meets each wide save, and the faults that the guarantees tolerate leave a wide save.
Beyond those, networks of up to 6 floodfills need no further replica, and those of 7 and 8 need one more than for an ordinary save.

The model's progress check now exempts a host that raises the generation of a key without a read. That is weaker than before, and is the product's limit in the last row above.
