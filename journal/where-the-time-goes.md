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

Question 4 stayed open, and needs only the same load per machine, so a third cluster has 32 of them (`scenarios/redwater-quarter.toml`):

6. With the commits alternating, is the tail of `957d2c6a` worse than that of `e02cbef9`? And what do the changes for stalls, crowds and crashes gain there?

One question needs 1,000 one-core machines, where a router is nearly alone on its host, as a volunteer's is:

7. Does `scenarios/redwater.toml` meet its targets there now, and what is its tail made of? The [last such run](thousand-machines.md) was not traced. No more than 500
   machines were available, so that run is still to do, and half of it ran instead.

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

## Second cluster: `e02cbef9`, then `83d02b63`

One run of each on the same machines, 14 minutes apart, held for 245 core-hours. The scenario had no load steps before the crash: the crash came at 130 s, and the steps of 40 s from 220 s.
The run of e02cbef9 ended at 220 s. It has no tracing, which takes about 6% of the CPU time, and its publishes skip their lookup. No answer was wrong in either.

| From s | Phase | e02cbef9: failed | p50; p99 of successes | Membership queries a second | 83d02b63: failed | p50; p99 | Membership | Echoes: p50; p99 | Datagrams per success |
|---|---|---|---|---|---|---|---|---|---|
| 0 | Peak | 0 | 557; **1,024** | 20,000 | 45 | 561; **1,401** | 21,000 | 512; 1,489 | 29.3 (28.0) |
| 60 | Crowd | 0 | 659; 2,327 | 51,000 | 810 | 676; 2,966 | 24,000 | 540; 2,830 | 31.6 (31.4) |
| 100 | Peak | 46 | 565; 1,360 | 81,000 | 44 | 578; 1,696 | 33,000 | 530; 1,622 | 30.8 (32.5) |
| 130 | A tenth has crashed | 0.21% | 610; 2,720 | 68,000 | 0.20% | 627; 3,244 | 36,000 | 543; 2,435 | 37.4 (37.5) |
| 220 | 1.5 times | | | | 0.40% | 823; 4,719 | 58,000 | 684; 2,914 | 34.3 |
| 260 | Twice | | | | 0.38% | 831; 3,998 | 45,000 | 706; 2,630 | 27.2 |
| 300 | Three times | | | | 3.3% | 1,679; 6,816 | 39,000 | 1,255; 2,976 | 23.3 |
| 340 | Peak | | | | 0.33% | 594; 2,523 | 34,000 | 538; 3,607 | 34.9 |

Datagrams of e02cbef9 are in parentheses. In all, 83d02b63 failed 196,545 of 21,192,403 lookups and 6,053 of 152,691 publishes. No service lapsed. 888 failed or late calls were violations, and promise 3 had none.
`check-host` took 12 to 35 s.

**Removals complete.** The floodfills that crashed were removed 100 to 171 s later, while the load was up to twice the peak. At three times the peak, 116,000 lookups a second succeed. These machines were
faster than the first cluster's, so this run does not show that the first one's stall is fixed.

**The new code's tail was worse in every phase that both ran, and we do not know whether the code is the cause.** The machines were not the same twice: the mean lag of timers at the peak was 0.9 ms in the
older commit's run and 2.2 ms in the newer's, and the six latest hosts of the two runs have none in common. The newer run's JVMs used 6% more CPU. Its p99 was 1,090 to 1,810 ms in six
windows of 5 s, and the older's 975 to 1,057. [In the simulator](processor-model.md#a-false-alarm) the changes for slow tunnels neither gain nor lose on such hosts. Settling this needs short runs that alternate on one cluster,
with echoes and stolen time for both commits.

Its slowest 1% at the peak, 1,896 ms, had 555 ms of late timers and transit, 638 of further attempts, 391 of link delay, 105 of waiting for the quorum, 83 of cell repair and 73 of fsync.
After the crash, 3,122 of their 5,651 ms were further attempts after a response without a quorum, and 946 after silence.

## Third cluster: `e02cbef9` and `957d2c6a`, alternating

Six runs of `redwater-quarter.toml` on the same 32 machines, in the order of the table, held for 55 core-hours. No answer was wrong.

| Seed | Commit | Stolen at the peak, percent: mean; worst host | Peak: p50; p99 | Echoes' p99 | Crowd: p99 | After the crash: p99; failed |
|---|---|---|---|---|---|---|
| 11 | e02cbef9 | 9.8; 43 | 549; 1,130 | | 1,081 | 3,949; 2,900 |
| 11 | 957d2c6a | 6.1; 45 | 522; 995 | 841 | 930 | 3,998; 2,900 |
| 12 | 957d2c6a | 3.9; 28 | 506; 860 | 719 | 889 | 3,621; 0 |
| 12 | e02cbef9 | 6.5; 39 | 541; 1,081 | | 954 | 3,555; 1 |
| 13 | e02cbef9 | 6.6; 60 | 532; 1,036 | | 1,098 | 4,882; 21 |
| 13 | 957d2c6a | 8.8; 59 | 528; 1,212 | 1,447 | 913 | 4,915; 5 |

**The second cluster's difference was the machines.** In each pair the run with less stolen time has the lower p99, whichever commit it is. At equal steal the two are within
about 100 ms, and after the crash within 2%. The failures of seed 11 are keys without a quorum: the examples have 4 or 5 faulty members in each group.

## Fourth cluster: `957d2c6a` and `878b1cff`, alternating

The later commit has the changes for [stalls](stalling-hosts.md), [crashes](pipelined-attempts.md) and [crowds](sudden-crowds.md), claimed terms, and the new removals. Six runs of `redwater-quarter.toml` on 32 other
machines, in the order of the table, held for 56 core-hours. One or two hosts lost 41 to 65% of their time in every run. No answer was wrong.

| Seed | Commit | Mean stolen, percent | Peak: p50; p99 | Echoes' p99 | Crowd: p99 | After the crash: p99; failed | Publish: p50 |
|---|---|---|---|---|---|---|---|
| 21 | 878b1cff | 7.2 | 512; **860** | 742 | 1,180 | 1,884; 2,929 | 1,154 |
| 21 | 957d2c6a | 10.2 | 532; 1,286 | 1,111 | 1,335 | 3,178; 2,931 | 1,826 |
| 22 | 957d2c6a | 10.2 | 528; 1,114 | 893 | 1,028 | 2,310; 5 | 1,780 |
| 22 | 878b1cff | 11.5 | 537; **1,020** | 896 | 1,229 | **4,489; 203** | 1,240 |
| 23 | 878b1cff | 11.4 | 528; **950** | 854 | 1,311 | 1,860; 1 | 1,205 |
| 23 | 957d2c6a | 10.0 | 528; 1,081 | 848 | 1,098 | 1,991; 0 | 1,739 |

- **The peak gains about a tenth.** Seeds 22 and 23 have equal echoes, and gain 8 and 12%. The p99 is 1.11 to 1.16 times the echoes', from 1.16 to 1.28. Further attempts fell from 534 to 669 ms of the slowest 1% to 127 to 441.
- **A crowd of 3,000 a second is about 200 ms slower** on those two seeds. The replicas could have served it directly, and the push sends it to proxies, whose batches are 200 to 280 ms of its tail.
- **After the crash the result is mixed.** Seed 22 saturated the machines: its echoes had a p99 of 2,388 ms, against 1,428 for the older commit, and a success took 40.8 datagrams against 35.6. It had 12 violations of availability, and seed 23
  one; the older commit had none. One run cannot tell whether the machines or our further datagrams came first, but [the simulator](stalling-hosts.md) also fails more lookups at saturation since the slack lasts longer.
- Seed 21's failures are equal in both, so they are keys without a quorum.
- The JVMs used 2 to 9% more CPU per lookup.

## 500 one-core machines: `b5e5a1d3`

One run of `redwater-half.toml` with `--setup 120s`: 10,000 routers, 1,250 floodfills, 75,000 services, 20,000 lookups a second and all 120 Sybils. The machines were held for 228 core-hours.
No answer was wrong, no acknowledged record was lost, and no service lapsed. The earlier run had twice the machines, another placement and other hardware, so the comparison is loose.

| From s | Phase | p50; p99 of successes | Times the limit of 674 ms | Echoes' p99 | Failed lookups; publishes | 1,000 machines, `2590ffc`: p99; failed lookups |
|---|---|---|---|---|---|---|
| 0 | Silent floodfills and churn | 514; **889** | 1.32 | 806 | 0; 0 | 1,458; 0 |
| 120 | Fresh Sybils | 512; **909** | 1.35 | 802 | 0; 0 | 1,343; 2 |
| 360 | Rotation | 514; 971 | 1.44 | 839 | 83; 2 | 1,671; 2 |
| 400 | Aged Sybils | 516; **2,884** | 4.28 | 1,143 | **9,210; 4,276** | 1,655; 23 |

The whole run has a p99 of 1,609 ms and 2,365 violations, all of availability or lateness. A lookup took 30.3 datagrams, 8,639 bytes and 6.0 ms of CPU. The busiest floodfill sent 287 KB/s.

| Part of the slowest 1%, mean ms | Silent floodfills | Aged Sybils |
|---|---|---|
| Link delay | 417 | 333 |
| A further attempt, after an insufficient response | 134 | 2,922 |
| A further attempt, after silence or a refusal | 76 | 1,082 |
| The real network, queues and late timers | 206 | 220 |
| Proxies' batches and attestations | 22 | 899 |
| The wait for the quorum, the last relay's timeout and cell repair | 219 | Over 214 |
| Waiting at the origin | Under 15 | 317 |
| Sum, with smaller parts | 1,110 | 6,171 |

The median machine computed for 21% of the time, was in the kernel for 29%, waited for its disk for 1%, lost 3% to the hypervisor and was idle for 44%. The worst was idle for 5%.

**The aged Sybils cause an overload of 90 s, which the earlier run did not have (bug 691, not traced).** Every failed lookup began between 395 and 490 s, and the p99 stayed near 1,200 ms afterwards.

- 5,580 of the failures are of rank 2. The placement is harsher: after the rotation the second group of Sybils also has the 8 closest of a further hot key, whose seniors include 3 silent floodfills.
- 1,239 failed lookups are violations, so keys inside the precondition failed too. Half of the failures are `BUSY`, and the worst host dropped 211 datagrams a second on average.
- Failed publishes continued beyond that time, with "too few replicas answered".
- Suspects, all new since the earlier run: captured hot keys now stay on their seniors, which then serve all proxies; weak reads are pipelined; and pushes of hot keys, 1.9 million datagrams in all.

**The setup overloaded the machines too.** It ended on half of the hosts at 93 s, on 90% at 113 s and on the last at 159 s, and about 42,000 first publishes failed, mostly `BUSY`. The earlier run had saved all services by 95 s. A first publish is now a
claim and a store, where the testbed then sent a store alone.

## Fifth cluster: a million services, and the limits again

**Questions.** Do 2,500 floodfills hold a million renewing services at 40,000 lookups a second, also through a crash? Do audits evict only silent floodfills on stalling and saturated machines, and do keys recover
after the removals? One machine can run a hundredth of that. Both scenarios need 128 machines of 4 cores.

### `redwater-limits.toml`, `d8b58299`

One run, with audits, the repair of keys and the fix for bug 691. No answer was wrong. Of 127,813 audits 341 failed, and no floodfill was evicted; the silent ones of this scenario pass audits.

| From s | Phase | Successes: p50; p99 | Times the limit of 676 ms | Echoes' p99 | Failed lookups | Median machine: computing; kernel; idle, percent | Worst machine's idle time |
|---|---|---|---|---|---|---|---|
| 0 | Peak | 541; **950** | 1.41 | 858 | 0 | 21; 25; 41 | 11 |
| 60 | 12,000 a second ask for one cold key | 623; 1,933 | 2.86 | 1,827 | 10 | 26; 26; 36 | 7 |
| 130 | 1.5 times | 565; 1,073 | 1.59 | 974 | 0 | 30; 31; 29 | 8 |
| 170 | Twice | 631; 1,606 | 2.38 | 1,279 | 13 | 37; 33; 22 | 8 |
| 210 | Three times: 118,320 succeed a second | 1,311; 6,029 | 8.92 | 2,755 | 1.4% | 48; 31; 12 | 4 |
| 250 | Peak | 528; 1,360 | 2.01 | 817 | 24 | 22; 26; 42 | 17 |
| 310 | A tenth has crashed | 578; **1,884** | 2.79 | 934 | 0.26% | 26; 29; 36 | 9 |
| 400 | 1.5 times, during the removals | 696; 2,802 | 4.14 | 2,021 | 0.30% | 39; 32; 22 | 6 |
| 440 | Twice | 655; 1,901 | 2.81 | 1,755 | 0.27% | 39; 32; 21 | 7 |
| 480 | Three times: 119,060 succeed | 1,204; 4,620 | 6.83 | 2,404 | 0.80% | 47; 32; 12 | 6 |
| 520 | Peak | 549; 1,475 | 2.18 | 885 | 0.17% | 23; 26; 40 | 10 |

The rest of a machine's time is 2% of disk waits and 3 to 7% of stolen time, which reached 48% on the worst. The setup ended on half of the hosts at 132 s, on 90% at 134 s and on the last at 141 s.

| Mean ms | Peak: median | Peak: slowest 1% | Crowd: slowest 1% | After the crash: slowest 1%, with failures |
|---|---|---|---|---|
| Link delay | 366 | 413 | 435 | 311 |
| The real network, queues and late timers | 46 | 261 | 682 | 99 |
| Further attempts after a response; after silence | 0 | 113; 103 | 139; 228 | 2,583; 991 |
| The wait for the quorum, the last relay's timeout and cell repair | 94 | 207 | 305 | 297 |
| Proxies' batches and attestations | 14 | 24 | 541 | 82 |
| Sum, with smaller parts | 541 | 1,170 | 2,560 | 4,624 |

- **At the peak the tail is the machines':** 1.11 times the echoes' p99, and the crowd's is 1.06 times. The crowd doubles the echoes' p99 while the median machine hardly changes, so a few machines saturate. We did not identify them.
- **The first seconds of three times the peak are the worst.** 4,000 to 6,500 lookups a second fail for 10 s, and under 100 from 25 s on, at the same load. After it the p99 needs 25 s to return below 1,000 ms.
- **After the crash,** the p99 is 3,113 ms for 5 s, 2,343 for 5 more, and then 1,800 to 2,000 until the removals. Half of those were complete 100 s after the crash, and 90% after 140 s.
- **The repair works, but late.** Failed publishes fell from about 30 a second to 1 by 215 s after the crash, and failed lookups from 105 to 30 by 245 s. We did not trace the rest; nobody repairs missing keys. **47 services lapsed** before their repair.
- 65 failed or late calls were violations, and 140,877 were excused, 110,337 of them by overload.

### `million-services.toml`, `37ecd30c`

One run on the same machines, which were held for 294 core-hours in all. A first start was aborted in its setup, to include the [catch-up of only the gained keys](store-capacity.md). No answer was wrong, and no service lapsed.
A million services took 2,500 publishes a second. Their setup ended on half of the hosts at 249 s, on 90% at 254 s and on the last at 276 s; 1,247 of its 1.3 million publishes failed, 1,013 of them on one host.

| From s | Phase | Successes: p50; p99 | Times the limit of 674 ms | Echoes' p99 | Failed lookups; publishes | Datagrams per success | Median machine: computing; kernel; idle, percent |
|---|---|---|---|---|---|---|---|
| 0 | Peak | 553; **1,360** | 2.02 | 1,463 | 63 of 2.8 million; 0.14% | 33.5 | 25; 28; 34 |
| 70 | A tenth has crashed | 606; **2,425** | 3.60 | 2,228 | 0.054%; 2.2% | 40.9 | 31; 30; 29 |

| Mean ms | Peak: median | Peak: slowest 1% | After the crash: slowest 1%, with failures |
|---|---|---|---|
| Link delay | 372 | 383 | 372 |
| The real network, queues and late timers | 62 | 532 | 857 |
| Further attempts after a response; after silence | 0 | 236; 450 | 1,187; 839 |
| The wait for the quorum, the last relay's timeout and cell repair | 104 | 176 | 381 |
| Sum, with smaller parts | 553 | 1,849 | 3,962 |

- **The services cost 15% more datagrams than 150,000 do, and that fills the worst machines.** The p99 was 905 to 1,100 ms for the first 14 s, and then followed the echoes'. One host ran timers up to 3 s late, and had 42% of the failed lookups.
- The crash was worse than with 150,000 services: about 5 s of p99 for 10 s, and over 2.4 s for 50 s. By the end of the run, 170 s after it, the repair of keys had barely begun.
- A publish had a median of 1,602 ms, and a p99 of 3.3 to 4.0 s in the first 50 s.
- 1,739 failed or late calls were violations, 1,479 of them publishes; 13,235 were excused. The busiest floodfill sent 409 KB/s. None was evicted, in 94,147 audits.

## 500 one-core machines again

**Question.** Does the partial fix of bug 691 end the overload that the aged Sybils caused? The simulator reproduces it only with an injected pause, and not with that placement.

One run of `8100fc3a` with the same seed and setup, on other machines, held for 228 core-hours. They lost 9% of their time to the hypervisor at the median, against 3% before. No answer was wrong, and no service lapsed.

| From s | Phase | p50; p99 of successes | Times the limit of 674 ms | Echoes' p99 | Failed lookups; publishes | `b5e5a1d3`: p99; echoes; failed lookups |
|---|---|---|---|---|---|---|
| 0 | Silent floodfills and churn | 532; 1,040 | 1.54 | 1,057 | 0; 0 | 889; 806; 0 |
| 120 | Fresh Sybils | 528; 1,049 | 1.56 | 1,023 | 19; 4 | 909; 802; 0 |
| 360 | Rotation | 522; 1,032 | 1.53 | 973 | 46; 2 | 971; 839; 83 |
| 400 | Aged Sybils | 541; **2,425** | 3.60 | 1,317 | **10,834; 3,421** | 2,884; 1,143; 9,210 |

**The answer is no.** The overload ends after 65 s instead of 90, but fails more lookups, 5,321 of them of rank 2. 1,127 failed or late calls were violations. In the setup 1,837 publishes failed, instead of about 42,000.

The hosts' counters for 400 to 450 s, against 300 to 350 s, give two leads that the simulated scenarios do not have:

| Per second | Whole network | The busiest host |
|---|---|---|
| Store queries | 5,244 to 13,067 | 16 to 284 |
| Stored claims | 220 to 1,679 | 0 to 79 |
| `NOT_READY` replies | 9 to 1,835 | 0 to 1,089 |
| Attestation queries | 3,897 to 9,347 | 0 to 352 |
| Lookup queries | Under 1.6 times | 328 to 1,631 |

- The region's replicas get 5 to 40 times their usual stores, with a signature check each. We did not find out whose they are.
- Most `NOT_READY` replies, which cause retries, came from one host, so a replica there was probably in a gap. That host did 1,148 key agreements a second.

58,530 of 442,185 audits failed, presumably those of the Sybils, but no floodfill was evicted.

## Sixth cluster: faults of real machines

**Questions.** Do lookups stay right and fast while whole machines are cut off, paused or lose their power at the peak? A killed process on one machine closes its sockets and keeps its unsynced writes, so it cannot show that.
Do the latest changes of catch-up and repair end the lapses after a crash? The remaining 100 core-hours allow one run of `machine-faults.toml` on 64 machines of 4 cores, which is half of `redwater-limits.toml` with the same load per machine.

One run of `f78570e9`; the machines were held for 68 core-hours. No answer was wrong, and no acknowledged record was lost. The setup ended on half of the hosts and on 90% at 118 s, and on the last at 126 s.

| From s | Phase | Successes: p50; p99 | Times the limit of 673 ms | Echoes' p99 | Failed lookups | Median machine: computing; kernel; idle, percent | Worst machine's idle time |
|---|---|---|---|---|---|---|---|
| 0 | Peak | 510; **819** | 1.22 | 729 | 125, on the machines that were cut off as it ended | 26; 25; 41 | 11 |
| 50 | 3 machines are cut off for 20 s | 518; 1,778 | 2.64 | 2,079 | 15,380 | 27; 26; 40 | 14 |
| 90 | 3 are paused for 20 s | 524; 10,682 | 15.9 | 7,983 | 7,684 | 27; 26; 40 | 15 |
| 130 | 3 lose their power, and restart after 12 s | 524; 1,532 | 2.28 | 7,107 | 3,465 | 29; 27; 35 | 16 |
| 190 | 6,000 a second ask for one cold key | 545; 1,049 | 1.56 | 721 | 0 | 27; 26; 39 | 18 |
| 230 | Twice the peak | 627; 1,630 | 2.42 | 1,106 | 0 | 41; 34; 19 | 9 |
| 260 | Three times: 59,256 succeed a second | 1,516; 5,898 | 8.76 | 2,736 | 1.3% | 51; 31; 9 | 4 |
| 285 | Peak | 528; 1,622 | 2.41 | 762 | 7 | 26; 27; 42 | 18 |
| 320 | A tenth of the routers has crashed | 522; **1,516** | 2.25 | 738 | 0.13% | 25; 26; 41 | 14 |

The rest of a machine's time is 2% of disk waits and 3 to 7% of stolen time, which reached 47% on the worst.

| Mean ms of the slowest 1%, with failures | Peak | Crowd | Twice the peak | After the crash |
|---|---|---|---|---|
| Link delay | 433 | 447 | 404 | 357 |
| The real network, queues and late timers | 76 | 50 | 251 | 51 |
| Further attempts after a response; after silence | 27; 172 | 210; 67 | 480; 429 | 1,684; 437 |
| The wait for the quorum, the last relay's timeout and cell repair | 282 | Over 169 | 292 | Over 201 |
| Proxies' batches and attestations | 22 | 275 | 32 | 616 |
| Sum, with smaller parts | 1,059 | 1,330 | 1,933 | 3,495 |

- **The faults of whole machines stayed on those machines.** On the other 55 no lookup failed, and the median one had a p99 of 1,057, 922 and 1,008 ms in the three phases; the worst had 1,376. The network's p99 was below 1 s within 10 s of the end of the partition and of the pause.
- **The returning machines were slow.** After its power loss a host took 18 s to start its 470 routers, which we gave the checker as the end of that fault, and it failed calls for about 10 s more. The examples of the 1,842 violations that we read
  are all calls of those 9 machines: 1,280 are publishes, 286 lookups and 276 late results. A further 58,804 failed calls were excused, 19,531 by overload.
- **After the crash** the p99 is 2,965 ms for 5 s, and 1,500 to 2,250 until 85 s after it. It then rises to 2,600 to 3,850 ms for 30 s, which we did not trace, and is about 900 from 115 s on. Over 20 lookups a second still failed at the end, 250 s after the crash, and 7 services lapsed.
- **After three times the peak** the p99 stayed above 1,380 ms for all 35 s until the crash, although the echoes were normal.
- The run has half the floodfills of `redwater-limits.toml`, another seed and other machines, so it does not show what the latest changes gain.

## What stands in the way, largest first

1. **Aged Sybils beside hot keys** overloaded the region's replicas on one-core machines (bug 691). [Its cause](bugs/691-late-proxies.md) is partly removed, which only the simulator has shown.
2. **After a crash,** the p99 is 1.5 to 1.9 s until the removals. About 1,000 ms of its tail is the first attempt on a dead tunnel, and 500 a read that needs a second tunnel. Keys without a quorum fail for about 4 minutes, and a renewal that is due then lapses.
3. **Stalling and full hosts.** Outside those two cases and three times the peak, the p99 is 0.9 to 1.3 times that of bare echoes, except for 25 s after an overload. [An oracle for the choice of tunnels](stalling-hosts.md) would gain only about 40 ms.
4. **A sudden crowd** saturates a few machines, which doubles the echoes' p99 too.
5. **CPU:** the network saturates near 118,000 lookups a second. Our event loops are about half of a machine's busy time, and [their profile is flat](cpu-flat-profile.md). Most of the rest is the tunnelled network, which only fewer datagrams relieve.
6. **A placement with many silent floodfills.** `peak.toml` with seed 701 has 5 among the 8 closest of some keys. 3.2% of its results are unconfirmed and need further tunnels, so its p99 is 1,401 ms, against 680 on seeds 702 and 703. Only audits end that, and these floodfills pass them.
