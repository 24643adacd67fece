# Where a lookup's time goes at full size

## The questions

Only many machines can answer these, because one machine carries about a tenth of the peak on sockets.

1. On real machines, e02cbef9 had a p99 of 1,434 ms, where the simulator has about 870. How much of that is the floor of those machines, and
   what is the rest?
2. Does the network survive the loss of a tenth of its routers, now that membership has a budget?
3. Where does it saturate without a crash? The earlier run had no such control.

The smallest cluster that carries twice the peak has 128 machines with 4 cores.

The first run left two more, for a second cluster of that size:

4. After its crash, lookups were slower than those of e02cbef9 had been. Was that the machines, the earlier overload, or our changes? Only
   both commits on the same machines can tell.
5. When do removals complete on saturated machines? The first run's record of them was lost, and the simulator does not show the delay.

## Method

`scenarios/redwater-limits.toml` [on several hosts](../docs/multi-host.md), with shipped settings and real cryptography: 60,000 routers, 2,500 floodfills and
150,000 services. The 128 virtual machines had 4 cores, 3 event loops (`--threads 3`) and an MTU of 1,500 each. Their network is tunnelled on the same cores, and their speeds
vary by up to a factor of 2. Every lookup was [traced](tracing.md) and checked. Times count from the end of the warmup.

## First run: commit `4cb9fccf`

The machines were held for 164 core-hours. No answer was wrong, and no acknowledged record was lost. `check-host` took 16 to 48 s.

### The peak against its limit

The first 60 s, with 5% of the floodfills silent and 0.5% churn a minute: 2,398,057 lookups, of which 6 were `BUSY`.

| ms | Typical | p99 | How it is counted |
|---|---|---|---|
| The links alone | 440 | 676 | One round trip over 4 random links of the scenario |
| The limit of a lookup | 459 | 674 | Modelled: 5 fresh answers through a random tunnel, without loss or queues |
| **The floor of these machines** | **531** | **2,024** | 48,178 bare echoes over 4 random links, through the same sockets and event loops |
| **Lookups** | **578** | **1,638** | 1.26 and 2.43 times the limit; 1.09 and 0.81 times the floor |

**The gap to the simulator is mostly the machines.** An echo does no protocol work, and its p99 is above that of a lookup, which can avoid a slow relay.

| Part, mean ms | p45 to p55 | Slowest 1% | Slowest 1%: hot keys | Other keys | Missing keys |
|---|---|---|---|---|---|
| Link delay in the tunnel | 381 | 399 | 437 | 387 | 391 |
| The wait for the quorum, or a proxy's attestations | 110 | 121 | 167 | 108 | 106 |
| Late timers of senders, which apply a link's delay | 21 | **397** | 424 | 402 | 376 |
| The real network, and the receivers' queues | 51 | **384** | 409 | 391 | 358 |
| A further attempt, after silence | 0 | **276** | 247 | 289 | 282 |
| A further attempt, after an insufficient response | 0 | **244** | 83 | 277 | 341 |
| Repair of lost cells | 1 | 93 | 211 | 76 | 73 |
| The version's fsync | 3 | 61 | 41 | 96 | 0 |
| A proxy's batch | 2 | 48 | 216 | 0 | 0 |
| The last relay's timeout | 1 | 37 | 89 | 24 | 18 |
| Waiting at the origin, or for a tunnel | 0 | 25 | 32 | 25 | 19 |
| Transfer of the record | 5 | 9 | 23 | 8 | 0 |
| Computation | 2 | 3 | 5 | 3 | 3 |
| Sum | 578 | 2,098 | 2,387 | 2,089 | 1,969 |

Under 1 ms is unexplained. Hot keys are 12% of the lookups; their median is 718 ms, against 567 for other keys. A publish has a median of 1,814 ms: 417 for its tunnel, two round
trips for its lookup and its store, and 117 for the replicas' write counters.

### What the machines did

| Percent of a machine's cores, first 60 s | Median | 90th percentile | Worst |
|---|---|---|---|
| Computing | 29 | 38 | 48 |
| In the kernel, mostly sending and receiving | 31 | 36 | 39 |
| Waiting for the disk | 3.6 | 4.5 | 5.2 |
| Stolen by the hypervisor | 2.0 | 15 | 60 |
| Idle, waiting for datagrams and timers | 29 | 18 | 3.5 |
| Of the first two: our event loops | 29 | 32 | 41 |
| Of the first two: outside the process, mostly the tunnelled network | 27 | 38 | 50 |
| Pauses of the collector, in percent of the time | 1.7 | 2.2 | 3.9 |
| Mean lag of timers, ms | 1.6 | 4.4 | 104 |
| The p99 of the host's own lookups, ms | 1,466 | 1,556 | 3,572 |

### Why the last were last

- **Slower machines.** Two hosts lost 58 and 60% of their time to the hypervisor, and were saturated. Their timers were 86 and 104 ms late on average, and up to 1.3 s; the next
  six had 11 to 19 ms. Their own lookups, 1.6% of all, had a median above 1 s. About 6% of all tunnels begin at or cross one of the two (calculated), so the healthiest hosts also had a p99 near 1,400 ms.
- **Waiting for others.** A quarter of the tail is a second attempt. For missing keys it mostly follows a response that lacked a quorum.
- **The setup** ended on half of the hosts at 133 s, on 90% at 134 s, and on the last at 155 s. The scenario paces it. The last host's timers were 40 to 130 ms late during the setup, and it refused 288 of its publishes.

### The limits

| From s | Phase | Offered a second | Failed | p50; p99 of successes | Echoes: p50; p99 | Datagrams per success | Membership queries served a second | Idle, median machine |
|---|---|---|---|---|---|---|---|---|
| 0 | Peak | 40,000 | 6 | 578; 1,638 | 531; 2,024 | 29.3 | 21,000 | 29% |
| 60 | 30% ask for one cold key | 40,000 | 985 | 754; 5,079 | 569; 4,012 | 32.2 | 23,000 | 28% |
| 100 | Peak | 40,000 | 6 | 586; 1,925 | 546; 2,675 | 30.5 | 33,000 | 29% |
| 130 | 1.5 times | 60,000 | 0.06% | 786; 3,539 | 686; 4,143 | 27.6 | 34,000 | 19% |
| 170 | Twice | 80,000 | 10.6% | 2,802; 8,356 | 2,029; 5,853 | 30.2 | 51,000 | 9% |
| 210 | Three times | 120,000 | 35% | 3,473; 8,585 | 2,447; 6,566 | 27.6 | 51,000 | 8% |
| 250 | Peak | 40,000 | 0.86% | 897; 7,012 | 751; 4,850 | 37.2 | 70,000 | 19% |
| 310 | A tenth has crashed | 40,000 | 1.3% | 1,671; 7,602 | 901; 4,854 | 42.5 | 48,000 | 18% |
| 400 | 1.5 times | 60,000 | 12.7% | 3,260; 8,716 | 1,919; 6,013 | 41.3 | 40,000 | 12% |
| 440 | Twice | 80,000 | 18% | 3,178; 8,651 | 1,927; 5,276 | 34.4 | 42,000 | 10% |
| 480 | Three times | 120,000 | 40% | 3,473; 8,651 | 2,173; 4,825 | 31.6 | 47,000 | 10% |
| 520 | Peak | 40,000 | 0.86% | 954; 6,947 | 682; 3,375 | 41.2 | 53,000 | 21% |

**The collapse is gone.** At three times the peak after the crash, 72,000 lookups a second succeed, where e02cbef9 had 14,000. From 10 s after that overload 0.4 to 0.6% fail, where a third did.
The machines saturate at about 75,000 a second, with or without the crash.

In all, 4,906,350 of 33,981,018 lookups and 73,672 of 289,011 publishes failed, and 452 services lapsed, all after 480 s. The checker counted 28,697 failed or late calls as violations, and 1,181,551 violations
of promise 3, per key and snapshot. That figure assumes removals within 120 s, because the hosts' files lacked the real ones. Catch-ups, which follow a removal, began only 250 s after the crash.

Two defects of the testbed showed only here: that loss of the removals, and `merge-reports` refusing any part with a violation of promise 3.
