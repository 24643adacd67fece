# A simulator that runs out of CPU as real machines do

## Problem

0.1.0 passed every scenario in the simulator and collapsed on real sockets: in `surge.toml` on 2 cores, in `hot-key.toml`
on 32, after a partition healed, and after a cold start. Its processor model had one cost, per datagram, and one buffer of
2,048 datagrams per host. At 22 µs a datagram that buffer holds the lag under about 100 ms (calculated), where real timers were 100 to 250 ms
late. A key agreement cost nothing, although X25519 was 42% of [a collapsed run's profile](processor-overload.md).

All figures below are of 0.1.0's protocol code, with only the testbed changed, and from one run unless two are shown. The real
runs had 2 reserved virtual cores of a machine whose other 30 were busy. Their peak is a quarter lower than on an idle
machine, where `surge.toml` peaks at about 1,000 lookups a second and falls to 66% and 82% of that, or to 28% and 33% with
five times the publishes.

## The model

| Addition | Why |
|---|---|
| A cost per public-key operation | It separates datagrams that need a key agreement from those that do not, so refusing early pays. |
| A cost per hash | Proof of work hashes 1,024 times per millisecond and publish. It changes the goodput of the surges by at most 5%. Roster digests were charged at first, so a miss in the shared, weakly referenced `MembershipCache` cost virtual time, and runs of one seed differed. They are now free. |
| A buffer of 1,024 datagrams per router | Each router has its own socket. |
| A datagram leaves when its task's work is done | Before, it left at the task's start. |
| `link_timers` | On real sockets a link's delay is a timer of the sender, so lag counts twice per hop. This is an artifact of the testbed, and therefore off by default. |
| `cold_factor`, `warmup_work` | The JVM warms up by work done, not by time. The 5 s are a guess; only the factor was fitted. |

The saturated real run handled 23,000 datagrams and 21,500 agreements' worth of cryptography a second on 2 cores. We assumed
45 µs for an agreement, which leaves 22 µs for a datagram at each end. These first values were not tuned afterwards.

## Surges

Goodput in lookups a second:

| Offered | 304 | 609 | 904 | 1,197 | 1,808 | 2,988 | 5,991 | 300 |
|---|---|---|---|---|---|---|---|---|
| `surge.toml`, sockets | 304 | 574 | 742 | 770 | 776 | 657 | 702 | 296 |
| The same again | 304 | 569 | 668 | 556 | 736 | 685 | 575 | 299 |
| **Simulator** | 304 | 609 | 904 | 969 | 846 | 666 | 674 | 297 |
| Without `link_timers` and the cost of hashes | 304 | 609 | 904 | 1,093 | 982 | 807 | 796 | 298 |
| `surge-publishes.toml`, sockets | 304 | 460 | 454 | 542 | 605 | 374 | 262 | 298 |
| The same again | 304 | 446 | 216 | 391 | 438 | 270 | 200 | 297 |
| **Simulator** | 304 | 609 | 835 | 747 | 555 | 348 | 308 | 295 |
| Without `link_timers` and the cost of hashes | 304 | 609 | 900 | 937 | 668 | 442 | 399 | 297 |

The simulator falls to 69% and 37% of its peak. `BUSY` takes 9.4 to 9.7 s at p99 in both. It misses two things. Real runs begin to
fail one or two steps earlier; we suspect the JIT compiler and the collector, which share the cores. And at the last step the median
of the successful lookups is 5.5 to 8.1 s, against 1.5 to 3.0 s on sockets.

The variants were only simulated:

| Scenario | Peak goodput | At the last step | Afterwards |
|---|---|---|---|
| `surge-small.toml` | 906 | 483 | Recovers |
| `surge-skewed.toml` | 1,737 | 945 | Recovers |
| `surge-steal.toml` | 576 | 401 | Recovers, with a median of 1,049 ms |
| `slow-uplink.toml` | 291 | 100 | 158 of 300 succeed. 959 lapses in the run, and up to 1,159 datagrams per success. |

`hot-key.toml` was not used for calibration. At a quarter of its size on 8 simulated cores it fails 26,779 lookups and 5,931
publishes. A quarter of the real run on 32 cores is 24,115 and 6,826. Without the model nothing fails.

## Cold start

All routers stop for about 10 s and restart under full load. Failed lookups:

| Hosts | Real | `cold_factor` 3 | 3.5 | 4 | 4.5 | 6 |
|---|---|---|---|---|---|---|
| 2 processes on a core each; 100 routers, 300 lookups a second | 2,032 | | 785 | 1,258 | **2,144** | 4,698 |
| 20 one-core machines | 8,200 | 4,578 | **6,784** | 11,196 | | |
| 100 one-core machines (`cold-start.toml`) | 49,537 | 33,154 | **64,432** | 90,421 | | |

The real figures of the last two rows are from [real-machines.md](real-machines.md). We simulated them with a key rate of 300, and took 150 µs a
datagram from the 145 to 190 µs that [were measured](processor-overload.md) with cryptography included. A factor of 1 fails 3 and 178 lookups in the first two rows.

With 3.5, the 100 hosts also fail to recover as the real ones did: 4.2% of the lookups from 30 s after the restart fail, and promise 3 is
violated 52 times. The real run ended at 4%, with 15 violations. With 3 and with 4 they recover, so this state depends on the run, and one clean
seed proves little.

## A partition that heals: only partly reproduced

Goodput in `store-surge.toml`, of 200 lookups a second. A quarter of the routers are cut off during the partition.

| | Start | Store surge | After it | Partition | Rotation | Healed | 30 to 90 s later |
|---|---|---|---|---|---|---|---|
| Sockets | 198 | 142 | 126 | 145 | 163 | 16 | 0 |
| Simulator | 198 | 198 | 206 | 149 | 163 | 153 | 201 |

The simulator itself gave the cause away: the 40 s after the healing took it 3 minutes, and 11 of 12 stack samples were in
reconciliation, which digested the whole store for every page on both sides. The model charges those hashes, but not the scans. So a phase
that is slow to simulate marks work that the model lacks. Disk writes are not charged either, which may explain the store surge.

With one digest per session ("Raise the default bandwidth limit to 2,048 KB/s, and document the processor model"), the real run
recovers, but only after 30 s at a goodput of 26. The simulator shows 192 there.

A first version of this scenario had 7,200 services on 2 cores, and a setup of the default pace. On sockets it collapsed during the setup.

## Stalls: the fit to 60,000 routers

At the peak, [real machines](where-the-time-goes.md) had a p50 of 578 ms and a p99 of 1,638, where this model had about 500 and 870. Their stolen time differs
widely, from 2% on the median host to 60%, and comes in pieces. `steal` slows all hosts at once and delays no idle one. So `stalls` stops each core at random, and
`transit_us` adds the tunnelled network. The scenario has a sixteenth of the routers and the load, and costs that load a host as a real machine was loaded.

| Hosts | `datagram_us` | Stalls: median; duration | Seed | p50; p99 | Slowest 1%: late timers and queues; further attempts |
|---|---|---|---|---|---|
| Real | | | | 578; 1,638 | 781; 520 |
| 128 | 340 | 4%; 30 ms | 1 | 581; 1,296 | 261; 697 |
| 128 | 400 | 4%; 30 ms | 1 | 595; 1,480 | 208; 852 |
| 128 | 440 | 3%; 30 ms | 1 | 602; 1,615 | 268; 897 |
| 128 | 340 | 2.5%; 60 ms | 1, 3, **2** | 593; 1,660. 595; 1,661. **701; 8,327** | 527; 808 |
| 156, of equal speed | 415 | 2.5%; 60 ms | 1, 4, **2** | 606; 1,765. 605; 1,789. **918; 11,321** | |

Higher costs also reach the p99, but by retries, where the real tail is mostly queues; longer stalls match both. The last row is `virtual-machines.toml`. It gives each host one floodfill,
which we guessed would end seed 2's saturation. It did not, and the cause is not traced. The fit is to one run; the second cluster had faster machines.

### A false alarm

After a crash of a tenth in the fourth row's scenario, seed 3 had 46 datagrams per success with the changes for [slow tunnels](slowest-tunnel.md), and 40 without. So we
switched each off, and measured the 40 s after the crash:

| Switched off | Seed 1: failed; p50; p99 | Seed 3 |
|---|---|---|
| Nothing | 21; 762; 5,308 | 471; 983; 8,847 |
| The retry on withdrawal | 33; 750; 5,177 | 558; 1,012; 9,110 |
| The second proxy | 24; 758; 5,308 | 490; 979; 8,847 |
| Duplicates | 38; 766; 5,669 | 462; 995; 8,913 |
| The fifth tunnel | 30; 754; 5,374 | 433; 954; 8,651 |
| Preferred witnesses | **3,604**; 1,122; 8,913 | 420; 1,012; 8,913 |
| All five | 28; 754; 5,177 | **6,754**; 1,122; 9,372 |

No change is the cause: a run either saturates some hosts for good or does not, and one run cannot tell two variants apart. Nor does any of them gain much here. Before the crash,
the p99 was 1,933 and 1,802 ms with all five, and 1,892 and 1,860 without. They rank tunnels by their minimum round trip, which a stalling relay does not raise.

## Fitted values

These values match runs on real sockets; [the journal](processor-model.md) has the curves. The model has no
garbage collector apart from `stalls`, and no cost for wake-ups, timers, disks or scans of a store. It is too optimistic just below saturation,
and when a partition heals.

| Hardware | `datagram_us` | `key_agreement_us` | `speed_ratio` | `cold_factor` |
|---|---|---|---|---|
| Many routers in one process, on virtual AMD EPYC cores | 22 | 45 | 1 | 4.5 |
| One-core virtual machines with a tunnelled network | 150 | 60 | 2 | 3.5 |

`virtual-machines.toml` is fitted to [the run of 60,000 routers](development-figures.md#real-machines) at a sixteenth of its size. Two of three seeds are
within 10% of that run's p50 and p99; in the third, hosts saturate. Compare variants on several seeds.

## Keys of the model

The `[processor]` table of a scenario divides the routers among one-core hosts. Timers and datagrams wait while their
host is busy, and each router's socket holds 1,024 datagrams. `--host-count` and `--datagram-cost-us` override `hosts`
and `datagram_us`.

| Key | Default | Meaning |
|---|---|---|
| `hosts` | one per router | Router `i` runs on host `i mod hosts`. |
| `datagram_us` | 0 | The cost of a datagram sent or received, with all computation that the next key does not cover. |
| `key_agreement_us` | 0 | The cost of an X25519 agreement. A key generation costs half as much, a signature the same, a verification twice as much, and a hash, as in proof of work, 1/240. Roster digests are free, because routers share their cache. |
| `speed_ratio` | 2 | Costs are those of the median host. The slowest host's are up to this many times the fastest one's. |
| `cold_factor`, `warmup_work` | 1, `"5s"` | Costs are `cold_factor` times as high when the run starts, and after all of a host's routers have crashed. The excess falls by a factor of e per `warmup_work` of work. |
| `steal` | none | `{ period = "4s", duration = "2s", percent = 50 }`: another program takes that share of every core in the first `duration` of each `period`. |
| `stalls` | none | `{ median_percent = 2.5, p90_percent = 17, max_percent = 60, duration = "60ms" }`: each core stops at random times, for that mean duration. The percentages are its lost time on the median host, at the 90th percentile and at most. |
| `transit_us` | 0 | The time of a datagram in the machines' own network, on top of its link's delay. |
| `slow_hosts` | none | `{ host_percent = 2, factor = 3 }`: all costs of that share of the hosts are multiplied by `factor`, on top of `speed_ratio`. |
| `missing_links` | none | `{ host_percent = 2, link_percent = 25 }`: that share of the hosts exchanges no datagram with that share of the other hosts. |
| `link_timers` | `false` | A host's timer lag also delays the datagrams that it sends. Set it to predict `scenario run`, where a link's delay is a timer of the sender. |

A host that `slow_hosts` or `missing_links` selects is *impaired*, from the start of the setup. The seed selects the hosts, and their
number is rounded up. The checker counts their routers as faulty replicas, and lets their own calls fail or be late, but not be wrong.
The [report](run-instruments.md#operations) counts their failed lookups separately.
