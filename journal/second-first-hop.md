# A side of a partition with one floodfill

**Problem.** 8 of 20 relays are cut off with 1 of 3 floodfills, and each looks a record up at once
(`ExplorationRegressionTest`). In 25 of 100 seeds a reader got `UNAVAILABLE`.

**Wrong guess.** We expected tunnels to come too late. Traces of 5 failures showed working tunnels after 2 to 4 s, all with the
floodfill as their first hop, which they may not query (R11). The pool then built ever more of the same kind. In 4 of the 5, all 6
sticky hops and standbys were on the other side, and an isolated router draws no more. In the fifth two were reachable, but
counted as down, because 9 of 10 paths behind them fail.

| Change, each on top of the previous | Seeds that fail |
|---|---|
| None | 25 of 100 |
| With fewer than two floodfills, the middle relay of a working tunnel is the other temporary first hop. Its build is essential. | 4 of 1,300 |
| A pool that has two last relays reuses them, instead of avoiding the only ones known to work | 15 of 1,300 |
| Surplus tunnels are retired one at a time (kept) | 0 of 1,000; the slowest lookup took 9.1 s, and p99 is 6.3 s |

The third row exposed an older defect. Four tunnels through the new first hop completed together. None was "the only alternative", so
all four were retired as the newest. Seeds 1 to 1,000 were used while tuning, so they are no unseen sample.
Of 200 unseen seeds, 1 fails (2135). Its reader reached only 3 of the 11 relays that it drew from, and 47 blind builds
through the floodfill failed before the first completed, after 8.1 s. That remains a matter of chance.

| Option not built | Why |
|---|---|
| More standbys, or their eviction while isolated | An attacker who cuts a router off would get it to contact every sampled relay. |
| Pinging the sampled relays | A last relay could narrow an origin down to the routers that have pinged it. |
| One reachability table that polls fill, in place of survey, fallback, monitor and refresher | Every failure had the right verdict on the floodfills. Polls come every 20 s, and the [survey](floodfill-survey.md) already failed at 10 s. Not measured. |

**Cost.** One more relay sees the origin, and the floodfill can steer the choice by dropping builds. It already sees the origin itself.

## Exposure with more first hops

With `first_hop_count = n` and a share p of hostile relays, some first hop is hostile with a probability of 1 − (1 − p)ⁿ. For p = 5% that is 10% with the
default of 2, and 56% with 16. Such a hop sees about one nth of the requests, so the expected share of traced requests stays p². But most gateways then have some traced,
and one traced request can reveal an identity or a hosted service, whose tunnels use the same hops. Each client identity also has n tunnels instead of 5,
and an observer of the router can count its hops. From 7 on, the floodfills that it asks for relays see a larger request. Host no sensitive service on such a router.
