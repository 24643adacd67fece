# Bug 630: after a restart of the network, one silent floodfill multiplies the attempts (open)

**Found by** a trace of the attempts in `cold-start.toml` at a fifth of its size. 50 s after the restart the median lookup still took over 3 s.

**Cause.** Replicas that restart together give [provisional answers](22-restores-and-lost-copies.md) for the keys of a replica that they have not heard, because all their disks may be backups. A reader then
awaits that replica through every tunnel: 5 or 6 attempts. With 5% of the floodfills silent, about half of the keys have such a replica. That load keeps the cold hosts saturated, and lookups then fail in their origin's queue.
A hostile floodfill that stays listed prolongs this to the longest retention.

20 hosts, 400 routers, 800 lookups a second; seed 6, one run each. Lookups count by their start, in seconds from the restart.

| Variant | Failed: 0 to 10 | 10 to 15 | 15 to 25 | Later | Median at 42 s | Datagrams per lookup |
|---|---|---|---|---|---|---|
| The search in turn | 6,807 | 1,172 | 596 | 14 | 3,719 ms | 51.1 |
| **[Pipelined](../pipelined-attempts.md) while the origin has slack** | 6,807 | 1,176 | 611 | 70 | 2,719 ms | 51.1 |
| No search, which is unsafe | 6,412 | 149 | 0 | 0 | 489 ms | 37.4 |

So the search is what stands between today and lookups that recover within 15 s. Even without it, publishes failed until 25 s.

**Not built.**

- A search that yields to first attempts would be cut off by its time limit under load, and so allow the stale answers of [bug 470](470-slow-reader-skips-the-holder.md) there.
- An identity could remember that a replica was silent through all its tunnels. Among 2,500 floodfills it would rarely meet that replica again.
- The replicas could search once per gap, through other routers, in place of each reader. That changes R7, and looks like the right fix.

**Test.** `ProvisionalAnswerDelayTest.lookupTakesOneAttemptAfterARestartWithoutOneFloodfill`, expected to fail.
