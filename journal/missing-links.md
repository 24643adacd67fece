# Floodfills that lack some links

On [1,000 machines](real-machines.md#1000-one-core-machines), about 2.5% lacked links to some peers, and idle traffic tripled.
Every figure here is from one simulated run, with round trips of 20 to 200 ms, 0.5% loss and clocks off by up to 20 s. The
changes have not run on real machines.

## The cause

2,500 floodfills and 1,000 other routers without load, of which 2.5% lack 15% of their links. Counts are per second, for the
whole network, in 5 s windows.

| | No link missing, at 120 s | Before, at 60 s | Before, at 120 s | Now, at 120 s |
|---|---|---|---|---|
| Probes received | 2,511 | 6,212 | 4,215 | 2,724 |
| Indirect probes received | | | | 108 |
| Gossip fetched | 0 | 2,249 | 1,762 | 40 |
| Roster changes | 0 | 0 | 203 | 0 |
| Pages fetched | 0 | 0 | 9,237 | 0 |
| All datagrams | 20,304 | 41,613 | 82,705 | 21,986 |

A floodfill gossiped a member for as long as it failed its probes: to about 60 peers, of which 9 lacked the link too. So the
report reached everyone who could not refute it. Each floodfill then removed its own 15% of the 62 affected members. No two had a
common recent roster for a delta, so polls fetched a 4 KB page per differing entry. Polls listed the members again, and the cycle
repeated every 2 minutes.

## Each change

A temporary program on the tests' `MembershipCluster` ran membership alone, with 1,000 floodfills and 200 other routers. Figures
are all datagrams and bytes sent per second and floodfill, which are 2.5 and 0.2 KB without faults. Each row adds to the one above.

| | 10% lack 35% of their links, at 200 s | 35% loss, which stands in for overload, at 140 s |
|---|---|---|
| Before | 68, 24 KB; 1,056 distinct tables | 89, 12 KB; 952 tables, 25 routers not ready |
| Indirect probes and sketches | 32, 2.8 KB; 650 tables | 82, 7.1 KB and rising; 235 tables |
| The second probe after 3 s instead of 25 | measured together with the row above | 39, 3.2 KB; 8 tables |
| A member that others reached is not gossiped again | 7.6, 0.6 KB; 5 tables, after a peak of 911 | 39, 3.2 KB; 9 tables |
| A split verdict is asked for again | 7.0, 0.6 KB; 5 tables, after a peak of 229 | 40, 3.3 KB; 4 tables |

**Wrong guess: one indirect probe is enough.** It is for 15%. What matters is whether a false report causes more than one
other, and at 35% it still did.

Disagreement persists when 5% of the floodfills lack 55% of their links. That shows what sketches gain by themselves, from 120 to 200 s:

| | KB/s per floodfill | Pages a second |
|---|---|---|
| Before | 18 to 27 | 7,000 to 10,300 |
| Now, without sketches | 5.9 to 10.8 | 1,300 to 3,800 |
| Now | 2.1 to 3.1 | 0 |

## What it costs

With 10 crashes a minute, a floodfill sends 10.4 datagrams a second instead of 7.9. Asking at once about every silent member
cost 8,000 queries a second among 2,500 floodfills with 100 departures a minute, or 3.2 each. Skipping that for members that
were reported twice leaves 2.6 each, measured among 25,000. Liars can now [delay a removal](../docs/protocol/membership.md#limits).

## Under load

`peak.toml` for 80 s, without and with `missing_links = { router_percent = 2.5, link_percent = 15 }`. The runs are a few commits apart.

| | Failed of 511,000 lookups | p99, p99.9 | Publish p99 | Bytes per lookup |
|---|---|---|---|---|
| All links | 0 | 731, 915 ms | 1,803 ms | 7,351 |
| Missing links | 0 | 724, 937 ms | 2,109 ms | 7,367 |

Neither had a violation. With missing links there was one isolation, in the setup's fourth second.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| Remove a member only if most peers' gossip names it | It needs no new message, but the false reports and their probes keep circulating. |
| Peers that are asked become suspicious themselves | True reports would spread faster, but so would false ones from 20% of missing links on. |
| A budget for page downloads | A router without budget would fail its polls and stop being ready, which liars could provoke. With sketches, no run needed one. |
