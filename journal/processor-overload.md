# A saturated processor must not stay saturated

## Problem

`peak.toml` had no violation in the simulator, and on real sockets failed every measured lookup, even on an otherwise idle
machine with 32 virtual cores. The simulator charges nothing for computation, so it could not show this.

The load needs about 19 cores. Once some event loops fell behind, replies that were only queued looked lost. Lookups were
hedged to 13 replicas, tunnels were probed and rebuilt, and routers concluded that they were isolated and took censuses. All
of that is key agreement. In the collapsed state X25519 was 42% of the profile, and retries cost twice as much as first
attempts.

## Attempts

Each row is one run of `peak.toml` on JDK 17.

| Change | Loops | Failed lookups |
|---|---|---|
| The baseline, with G1 | 32 | all 360,004 |
| Backoff in membership, a ramp during the warmup, huge pages | 24 | all 198,661 |
| Shenandoah instead of G1, whose young pauses were 130 to 210 ms; profiler attached, machine shared | 28 | 143,111 of 187,559 |
| No attempt or build while timers are over 50 ms late; other work held 12 cores | 28 | 311,342 of 382,860 |
| Also refuse handshakes, except those of floodfills, while timers are over 250 ms late | 32 | **0 of 383,135** |
| The same on JDK 25 with ZGC | 32 | 0 of 383,137 |

The rows differ in more than one respect, so they do not show what each change gains by itself. In the two clean runs the
sampled lag stayed under 20 ms, so the collector and the 32 loops probably prevented the collapse, and the gates matter only
after one starts. Two runs show the gates at work:

- A quarter of `peak.toml` on only 3 loops, which is more than they can do: 69% of lookups succeeded throughout.
- `faults.toml` saturates all 32 cores when its partition heals, and was back at 17 cores within 20 s.

Our first guess, that G1's barriers and TLB misses were the cost, was mostly wrong: see [cpu-per-lookup.md](cpu-per-lookup.md).

## Choice

`Scheduler.getLagMillis` is the signal, because it covers every cause of delay on the thread, and is 0 in virtual time.
An operation waits instead of failing. Shedding it after 3.4 s gave 10 violations of promise 1 in `faults.toml`; the one that we
read was such a `BUSY`. Waiting 7.3 s gave 123 in the next run, which had other changes too, and a host that withheld 255 CPU
seconds instead of 40. We kept the longer wait, since a lookup that can finish in time should, but these two runs do not
show that it is better.

## Not solved

`faults.toml` on one machine needs more than 32 of these cores for about 10 s after the partition, when the waiting operations of
400 routers, their tunnel builds and 40 catch-ups arrive together. Lookups in that window can miss their deadline.
