# Failures after a clock step

## Problem

On commit c307e2a, 21 of the first 850 seeds of `CLOCK_STEPS`, `SUSPENDS`, `SHARED_CLOCK_STEP`, `MAJORITY_CLOCK_STEP` and `COMBINED` failed, all in
the last three. After the first corrections 7 of 787 did, one with a wrong answer. After the second batch, 15 of 1,656 seeds of those three patterns
did (4267 and those from 6,800 to 20,000), again one with a wrong answer. The last corrections were not measured on new seeds.

## Causes in the routers

| Seeds | Cause | Correction |
|---|---|---|
| 4908 | A publish was signed during a majority's forward step and ended after its correction. It was `SAVED` in a later epoch only, and readers found the older version. | A result that spans a clock change is withheld if its record is future-dated, as it was if expired. |
| 12076, 10508 | A router's own step left it unverified, and it then took any decisive median, also that of another step of most floodfills. We infer that a publisher with a right clock thus superseded its live record with an expired one. | Only a suspend, or peers that have run for that long, justify the median. |
| 1360, 1840 | 11 of 26 floodfills had a wrong clock and most others were paused. One that restarted found 8 of them in its poll of 15, and verified their time. | A time for which the peers do not vouch needs the sample of 32. |
| 1516 | Removal slots are wall times. At the end of a backward step they all fell due, after 30 s of silence instead of 60 s. After a backward step they did not come. | A jump of the slot clock restarts the delays, and bounds reported slots from below. |
| 779 | Queries are dated by the floodfills' median, which was 50 s behind for some routers. Floodfills that had run for less than that refused them as replays. The cause is read from the code. | A floodfill's first process has no predecessor, so it has no such bound. |
| 4943 | A retired key's rejection became `UNAVAILABLE`, because the publish spanned a step. | That rejection does not depend on the clock, and stands. |

The corrections were applied in three batches, together with the checker's. Each of the first four has a test that fails on c307e2a.

| Question | Rejected | Why |
|---|---|---|
| Removal times | Monotonic time | A shared forward step passes for a suspend, and advances it too. |
| | Running time, converted for gossip | The earliest report wins, so the jitter of each conversion would move a slot earlier. |
| A restarted floodfill's clock | Always the probe of 32 | It waits for three quarters of its peers, and so for a timeout in an outage. |
| Queries to a restarted floodfill | Dating them by an upper quantile | A fifth of liars would often choose the date, and a query that is dated ahead can be replayed after a restart. |

We first took 43 and 495 for the period in tunnel builds. That is 10 minutes long, so it matters only for larger steps (3884).

## The checker

Each rule excuses failed calls. `ClockRulesTest` has both sides of each boundary.

| Rule | Why no router can do better | Seeds |
|---|---|---|
| A tolerated advance that a third of the replying floodfills share is a suspend of zero length. | It is the same observation as a suspend, after which tables are old and deadlines have passed. A third is the median of a sample now and then. | 268, 752, 812, 3151 |
| A replica that restarts during such a step is faulty for as long as the step is large. | A query from a slower clock looks like one that its previous process has answered. | 2831 |
| A step of a service's lifetime less 10 s is a wrong clock, even within the skew. | The record expires during its publish. Only the short lifetimes of scenarios allow it. | 2508 |
| A router that started on a majority's wrong time, or a floodfill that started after its forward step, may refuse keys whose epoch differs by it, for one retention. | It cannot tell the correction from a step, which must be refused (R3). | 2188, 5260, 15276 |
| A call may fail while half of the floodfills and half of the relays have wrong clocks. | Those relays take builds for replays, and an origin cannot tell which they are. | 3884 |
| A reader or replica that starts among wrong clocks may fail until a quorum of right ones exists. | That is the rule for verification. | 6767, 9647 |
| A reader whose accepted version is lost may get `UNAVAILABLE`, and may have accepted a version that its wrong clock withheld. | Promise 2 forbids every answer. | 1547, 2571 |

The third rule makes the step a wrong clock for the expiry rules too.

## What remains

These seeds still fail a few calls each, and were not traced:

- 14540 and 17008: no tunnel delivers a response around the end of a shared step of 25 or 50 s, during an outage.
- 18188: a reader has accepted a version that the replicas lack, after a majority's forward step. It may be one of a later epoch only.
- 17868 and 18668, in `MAJORITY_CLOCK_STEP`.

Known weaknesses:

- A replica that restarts while the floodfills' clocks are split can refuse queries for up to one skew. A retry with a later date would avoid that, and would show the origin's samples to a target.
