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

## Results after a step

The floodfills may be wrong or lying, and a step of most clocks may be undone. So a result must hold by the wall time, the system clock and the time before such a step.
These cases give `UNAVAILABLE`, with the offset in the message:

| Instead of | If |
|---|---|
| `FOUND` | By the system clock the record or all of its entry points have expired (promise 2), or the key is in a later epoch, beyond the skew |
| `FOUND` | Most floodfills have jumped into a later epoch, and the record is dated within the skipped time, so an earlier step dated it |
| `NOT_FOUND` | By the system clock the newest record is live, or the key is in another epoch, beyond the skew |
| `NOT_FOUND` | The network's time has advanced by more than the skew within one retention, and by the former time the record is live or the key is in another epoch |
| `NOT_FOUND` | The newest record is no withdrawal, and would be live if its times were later by its [rewind](../docs/protocol/time.md#publish-times) |
| Either | The wall time has been set back within the longest retention, and by the former time the key is in a later epoch. A floodfill's start behind its [stored time](../docs/protocol/time.md#recent-steps) counts too. |

A record that is dated more than the skew ahead of the reader gives `UNAVAILABLE` too.

Publish times and versions follow the wall time, corrected by an offset that most recent peers see (`ClockOffsetEstimator`). Each service adds [an offset of its own](../docs/protocol/records.md).
Expiries that an application sets on entry points are published as given. A version is not dated before its predecessor, so a backward step does not shorten a record's life.
Only if a third of the seniors refuse the inherited date as future-dated does the publisher sign the next version with its current time.

A step of most clocks may be undone, and a suspend of the whole network looks like a forward one. For one retention after either:

- A publish gives `UNAVAILABLE` if by the former time its record would span an epoch in which it is not stored. A hosted
  service republishes it on the usual schedule. A suspend of one machine has no such effect.
- After a backward step beyond the skew, each record states that step as its [rewind](../docs/protocol/records.md#record), because it may expire before the version that it supersedes. Until its expiry plus
  the rewind, at most until its delegation ends, no lower version [resumes](../docs/protocol/records.md#the-current-record) after it, and no reader takes its expiry for an absence.
- A hosted record is replaced as soon as the wall time returns, because readers refuse it as future-dated.
