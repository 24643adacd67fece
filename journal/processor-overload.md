# A saturated processor must not stay saturated

## Problem

`peak.toml` had no violation in the simulator, and on real sockets failed every measured lookup, even on an otherwise idle
machine with 32 virtual cores. The simulator charged nothing for computation, so it could not show this.

The load needs about 19 cores. Once some event loops fell behind, replies that were only queued looked lost. Lookups were
hedged to 13 replicas, tunnels were probed and rebuilt, and routers concluded that they were isolated and took censuses. All
of that is key agreement. In the collapsed state X25519 was 42% of the profile, and retries cost twice as much as first
attempts.

## First attempts: gates on timer lag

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

`Scheduler.getLagMillis` became the signal, because it covers every cause of delay on the thread. But `faults.toml` still had 10 and
123 violations of promise 1 in two runs, and [one-core machines](real-machines.md) stayed saturated for good.

## Reproducing it

We gave the simulator one-core hosts, with a cost per datagram and speeds that differ by a factor of 2. The workload is
`redwater.toml` scaled to 40 hosts, without Sybils or rotation. At 200 µs a datagram the median host is 51% busy and the busiest
80%; the real machines correspond to about 145 to 190 µs. A partition of 10% of the routers for 20 s then failed a third of all
lookups for a minute. Counting datagrams by type showed four loops, none of which we had guessed:

1. A floodfill that lagged said `BUSY`. Clients read that as a hot key and went to proxies, so 600 of 1,600 lookups a second cost
   4,800 signed attestations, long after the partition.
2. A late answer probed all four tunnels, and a refusal failed one. Builds rose from 35 to 600 a second, and later to 900.
3. A host that lagged by 50 ms held back its own lookups, which are 8% of its load, and kept relaying, which is 64%.
4. A slow witness got 4.7 times its usual queries, through retries and retransmissions, and answered every copy.

## Options

Violations of promise 1 among 72,000 lookups, one seed. All rows share the changes to tunnels of
[tunnel-failover.md](tunnel-failover.md) and [overload-admission.md](overload-admission.md), have no `BUSY` for lag, and do not
treat `BUSY` as a referral.

| Variant | Violations |
|---|---|
| Relays shed nothing | 14,215, and no recovery |
| The last relay refuses on a standing lag of 20 to 120 ms | 1,917 |
| Every relay does | 2,753 |
| ... without a budget for retransmitted queries | 4,940 |
| ... without an adaptive margin for link retransmissions | 3,278 |
| ... and refuses builds too | 1,516 |
| ... and a refusal limits the identity's retries, burst 4 | 464 |
| Both of the last two | 213 |
| Also 0.3 retries earned per success | 73 |
| Also retries counted before the limit applies | 34 |
| ... shedding from 40 to 240 ms instead | 249 |
| ... one retry earned per 2 s instead of 5 | 243 |
| ... burst 3, with a reserve for second attempts | 90 |
| ... burst 3, and 0.6 retries per success (kept) | 3 |

Refusing only at the last relay looked better at first, but left hosts saturated by forwarding alone. A budget that refills with
time makes things worse, and one that refills with successes better: it is large exactly when a backlog can drain. The kept code
budgets only the retransmissions of first attempts, since retries must establish silence (R6); that and merged work gave 40.
After further merges loop 4 gave 466, and 6 once a lagging floodfill repeated no reply.

Real machines then showed that a few seconds of JIT compilation on all hosts at once still failed lookups. We modelled that as
170 µs, times 2.2 for 6 s. Each row adds to the one before:

| Change | Violations in 48,000 lookups |
|---|---|
| None | 776 |
| No optional builds for 2 s after a lag, and none for publishes during one | 593 |
| The link margin grows geometrically, and includes the local lag | 441 |
| Hedge and probe timeouts include the local lag | 229 |
| A retry after a refusal asks 7.7 replicas instead of 13 | 219 |

Shedding from 60 to 300 ms (292) and 0.9 retries per success (234) did not improve on the fourth row.

An independent review then showed that the budget broke promise 1: when one tunnel refused or lost 64 concurrent lookups, 54
ended `BUSY` on a healthy network. A retry that succeeds now gets its token back, and the burst grows with the pending operations.
That cost little here (261).

The largest gain came last. Real machines lose a fifth of their core to the hypervisor when saturated, so they have less reserve
than they seem to. Link acknowledgments are 19% of all datagrams, and are needed only for the tail latency. A router that lags
now sends its cells without them. With 170 µs times 2 for 12 s, that alone took the violations from 1,830 to 213.

## Result

| 40 simulated hosts | Before | After |
|---|---|---|
| The partition, 200 µs | 36,845 of 112,473 lookups failed | 2,431 of 72,186, as cut-off readers must; no violation on 2 seeds |
| No fault, 260 µs, so that several hosts lack capacity | 69,059 of 112,437 failed | 0 of 72,186 failed, p99 765 ms |

The second row is load balancing: a refusal moves a client to another tunnel, so slow hosts end up relaying less.

## What this left

[Pacing](pacing.md) later replaced the retry budget and most thresholds above. Until then, load beyond the capacity of all hosts together failed lookups with `BUSY`, which the checker counts against promise 1. Useful
throughput was then well below capacity, because a refusal crosses the whole tunnel and costs 12 of a lookup's 31 datagrams. At
2.5 times the load for 10 s, 22,000 of about 40,000 lookups failed, and none that began more than a few seconds after it.
