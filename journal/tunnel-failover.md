# Failing over without learning from lookups

**Problem.** When 10% of routers crash, 27% of tunnels and both first hops of 1% of routers are lost, and
no lookup may fail. But a lookup's timeout must not rebuild a tunnel (R12), and first hops must not change
on weak evidence.

**Design.** Probing often enough to notice within a second would cost more than the idle budget. The last
relay instead sends a receipt when floodfills are slow, so silence is evidence about relays alone. Failover
is separate from replacement: a standby takes over at once, and the sticky hop is replaced minutes later.

**Measured** in the simulator, one seed. 600 routers, links of 20 to 200 ms and 0.5% loss unless stated;
about 29,000 lookups, or 60,000 with 1,500 routers.

| Fault | Failed lookups | p99 of the worst 10 s | Slowest |
|---|---|---|---|
| 10% of 1,500 routers crash | 0 | 1,556 ms | 4.0 s |
| The same, first version | 0 | 1,434 ms | 5.3 s |
| 10% of relays drop all tunnel traffic | 0 | 1,638 ms | 3.3 s |
| 10% of relays build and acknowledge, but drop cells | 0 | 1,810 ms | 3.2 s |
| 400 ms links, 2% loss, 3% of relays crash | 0 | 4,325 ms | 7.1 s |
| The same, first version | 4 | 4,588 ms | timeout |
| 400 ms links, 2% loss, 10% of relays crash | 10 | 6,324 ms | timeout |

With 600 routers and 60 floodfills, an intermediate version missed the 2 s target when 10% of all routers
crashed (2,589 ms, no failure); the cause was not isolated.

Failures in the last row, after each change:

| Change | Failed |
|---|---|
| First version: rebuild after each tunnel's last probe | 30 |
| Blame the first hop at the first missed probe; several suspect tunnels are due for replacement | 29 |
| Hide suspect tunnels; an unanswered hedge moves to a new tunnel at once | 25 |
| Unrelated changes in other packages | 28 |
| Start those replacements when tunnels become suspect (the second step had omitted that call); disregard builds on a hop that is down | 10 |

In traces taken before the last step, most failing lookups had lost all 4 tunnels. Detection, a probe, a
build and the lookup then take at least 4 round trips of 1.2 to 2 s, which leaves little room for another failure.

**Wrong guesses.**

- Many late builds were taken to mean isolation, and slowed a pool to one build a second. On one side of an even
  split only a quarter of paths work, and a router had no tunnel for 15.5 s. A pool now slows down that far only
  if no first hop acknowledges.
- A failed tunnel was closed at once. In a test where the delay jumped by 900 ms, that lost 462 of 1,000
  requests. It now stays open for 6 s.

## Replacement tunnels that discard cells too

`DegradedNetworkTest` passed with its one seed, but failed with 3 of 20 when 3 of 30 relays began to build tunnels and return no
cells. A run has 420 lookups over 400 ms links with 2% loss, where a lookup has time for 4 or 5 attempts. Traces showed three causes: a new
tunnel ranked as responsive without having carried a cell; a full pool retired a good new tunnel and kept one whose first hop was
down; and an operation waited for its hedge timer although a probe had just verified a tunnel.

| Change | Failed runs, seeds 1 to 150 | Seeds 151 to 300, run after the choice |
|---|---|---|
| None | 17 | 14 |
| Probe new tunnels after a degradation | 16 | |
| Probe, and retry on the echo | 5 | |
| Retry on the echo, and retire unverified tunnels of down first hops first | 17 | 9 |
| All three (kept) | 1 | 2 |

Seeds 25, 257 and 300 still failed. The cost is one full-size probe per replacement tunnel. A missed one counts
against the first hop even if a later relay is at fault, so standbys may be used sooner; we did not measure that.

## Choosing among replacements

The same scenario, traced. Each row includes those above it. Changes elsewhere shift which seeds fail.

| Change | Failed runs | Lookups of 8 s or more |
|---|---|---|
| None (43cc509) | 2 of 300 | 16 |
| Withhold unprobed tunnels once another has echoed its probe | 7 of 300 | 13 |
| Close surplus tunnels only after their probes; [timer-driven survey](floodfill-survey.md) | 0 of 300, later 2 of 1,000 | 11, 40 |
| Draw replacements and standbys around the relays of suspect tunnels and the other first hops | 0 of 1,000 | 8 |
| Final (860e91c), seeds 1 to 300 and unseen seeds 2,001 to 2,700 | 0 of 1,000 | 15 |

The second row also dropped, by mistake, the preference for closing tunnels of down first hops. Its traces showed the root cause: a full pool
closed new tunnels before anything was known about them, often the only good one. After that, the same three relays broke whole
rounds of replacements from other positions. On 2ce1aeb, relays that quit, relays that drop everything, and routers that have just
joined failed no lookup in 300 unseen seeds each.

## Relays that discard only some cells

Any frame made a tunnel responsive again, so a relay that dropped half of the cells was never left. The same scenario with other modes:

| Change | `busy`: half dropped | `mixed`: dropped, stalled or corrupted at random |
|---|---|---|
| Before the [timeout backoff](tunnel-upkeep.md) | not run | 3 of 100 runs fail a lookup |
| With it | 3 of 60 | 5 of 60 |
| Fail a tunnel on gaps in its sequence numbers; cap the first round-trip sample | 0 of 60 | 2 of 60 |
| No retry at every new tunnel; faster round-trip estimate | 0 of 100 | 11 of 100 |
| Backoff of at most 1,050 ms instead of 2,250; losses count for 30 s | | 17 of 150 |
| Withhold a tunnel for 15 s after a timeout | | 6 of 150 |
| Move operations off a tunnel when it becomes suspect (kept) | | 3 of 150 |

**`mixed` was not solved here**, but by [fast hedging](fast-hedging.md). In the three failures traced before the last step, both first hops were hostile, and such links leave time for 4 or 5 attempts.
A last relay can fake gaps, so they count against a first hop for 30 s, half the downtime that replaces it. How many more standbys
such relays can force is not measured.

## One floodfill as every first hop

A full pool started no build, although none of its tunnels could ask that floodfill. It now builds a fallback tunnel through
another first hop and keeps it. The seeds that had shown this no longer did, so `FloodfillFallbackTest` constructs the case.
