# A majority's clock step

## Problem

On commit 81864fc, 12 of the 13 seeds of `MAJORITY_CLOCK_STEP` that we ran failed, 9 with wrong answers, as did seeds 431 and 843 of `COMBINED`.
We had taken all of them for one indistinguishable case. Most were not: a router that has a verified time and a monotonic clock has evidence.

## Causes and corrections

| Seeds | Cause | Correction |
|---|---|---|
| 268, 524, 972, 428, 716 | Routers with right clocks adopted the floodfills' median, and kept it for up to 25 s after its correction. | A verified router follows only peers that have run without a step for as long as the difference. It costs 8 bytes per probe reply. |
| 431, 843, 2159 | Expiry by the wall time had an allowance of one skew against the system clock. | The system clock decides. |
| 300, 556, 1260 | After a backward step, readers asked an epoch in which the record was never stored. | `UNAVAILABLE` if the key's epoch by the former time is later. A restarted floodfill takes that time from its records. |
| 588, 652, 1036, 1516 | A save after a forward step was in a later epoch only, so the older version was found after the correction. | Such a publish is not `SAVED`, and a hosted record that is future-dated is replaced at once. |
| 1264, 2000 | A minority's wrong clocks were sometimes the median of 15 samples, which dates the queries. The cause is read from the code; the seeds pass since the correction. | A peer that does not vouch for its clock counts only if it is near. |

The first three were applied together, and left 8 of 21 seeds of the pattern failing, 3 with wrong answers.

## Options

| Question | Rejected | Why |
|---|---|---|
| When to follow the median | Never, once verified | A frozen virtual machine without NTP would never recover. |
| | After a fixed delay | It would be a constant that fits the generator's steps of at most 40 s. |
| A save in a later epoch only | Replacing it quickly | Tried first. It fixed the routers' own records, and not one-time publishes (1516). |
| | Storing it under the former epoch too | Better for users, because a network that resumes from a suspend would report `SAVED` at once. Not built: replicas that never saw the jump would refuse the record as misplaced, also in catch-up. |

The chosen rule has a price. After a whole network is suspended past a key's rotation, its publishes are `UNAVAILABLE` for one retention, although lookups find them.

## The stored time

A restarted floodfill compares its first verified time with the latest publish time on its disk. It does not verify the rows that it loads, so one
corrupt time made it refuse lookups as if the network's time had been set back. Since `3cd1d25` it takes the latest record whose signature is valid,
which on an intact disk costs one verification. The delegation and the routing key are not checked: this guards against corruption, not against an edited disk.

## Replicas that are catching up in one group

Seeds 682, 842 and 957 had no clock step. A removal made members of the closest group seniors too, and until they had caught up as seniors, their
answers counted in neither group: 6 of the 8 closest were ready, and the lookup failed. A save has half of each group, and each table change keeps
that count per group, so a majority that is ready in one group is a read. `ReplicationModelTest` includes these reads. Catch-up does not use them.

## The checker

| Change | Reason |
|---|---|
| Expiry follows the clock of a reader or publisher that shares its error with half of the floodfills. | The record has expired by the reader's clock, or the owner has superseded it with one that has. |
| A version that such a publisher dated in the future excuses a failed lookup and a replica that lacks it, but no answer. | No router may accept it. |
| `UNAVAILABLE` is right for a reader that has accepted a version which is lost since (303, 2314). | Promise 2 forbids every other result. |
| Disks lost before a save count toward "no source" if a removal came just before that save (266). | The guarantee said so already. |
| A save's epochs start no earlier than its true time (3056). | The checker used the publisher's system clock, an hour behind the time by which it signed. |

## What remains

- A router that starts on the majority's wrong time, and holds no records, has seen no step.
- A floodfill that restarts during a forward step takes its end for a backward step, and refuses keys whose epoch differs for a retention (2188).

[Failures after a clock step](after-a-clock-step.md) has the corrections that followed.
