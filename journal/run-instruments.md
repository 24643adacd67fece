# Telling the machines' delay from the protocol's

On 128 virtual machines a lookup had a p99 of 1,434 ms, and in the simulator about 870. That run measured no bare round trip, and its
machines were sampled by a separate script. After its collapse, `check-host` took over 5 minutes on 12 hosts. All figures here are from
3 cores of a shared 32-core virtual machine.

## Echoes

An echo takes the path of a real datagram below the node: the router's socket, its event loop, and the timer that injects the link's
delay, with its batching. Separate sockets or threads would miss the queues that are to be measured. Passing through the link model
would let crashes, NAT and injected loss decide which echoes return. The path is in the datagram, so only the origin keeps state.

A few hundred echoes give a noisy percentile, because the link delays alone have a standard deviation of 104 ms. In six similar segments of one run
the p50 ranged from 445 to 470 ms. So the report also has each echo's excess over the delays of its own path, whose p50 ranged from 8 to 13 ms.

| One process, 470 routers, 3 event loops | Echo p50; p99 | Mean excess | Successful lookups p50; p99 |
|---|---|---|---|
| Link delays alone | 441; 673 ms | | |
| 316 lookups a second | 445; 710 ms | 10 ms | 483; 754 ms |
| 9,349 a second, half of them refused | 1,054; 1,868 ms | 634 ms | 1,581; 8,192 ms |

So the testbed adds about 1 ms per hop even on a machine that is mostly idle.

## Busy time

The first version divided each column of `/proc/stat` by their sum. It then reported less busy time for the whole machine than the process alone
had used. The kernel samples user and system time every 4 ms, but measures idle time exactly, and the batches of delayed datagrams are 4 or 8 ms apart,
which probably keeps them between the samples.

| Percent of 3 cores, in 40 s | Sampled user and system time | All but idle, disk wait and stolen | The process, by the scheduler's clock |
|---|---|---|---|
| Usual load | 6.9 | 26.4 | 28.1 |
| Usual load, later | 12.2 | 32.4 | 34.0 |
| Mostly overloaded | 68.3 | 73.9 | 73.7 |

Busy time is now the remainder. Stolen time may overlap idle time, so the remainder is a range, within which the larger of the sampled time
and the process's time is taken. This machine had no stolen time on which to test that. The division into computing and kernel is still sampled.

## `check-host`

A synthetic history stood for one of 128 hosts: 60,000 routers in the plan, 443,047 publishes, and 164,437 lookups of which 67,887 failed.
The guess was promise 3, with its 863,699 violations in the real run. It took under 1% of the time. Instead 62% went to
`hasMajorityClockError`, which listed the floodfills among all routers once or twice for each refusal, although no clock was wrong.

| Version | Seconds |
|---|---|
| Before | 52, 48, 53 |
| Counting only floodfills with a clock fault (one run, with the profiler) | 19 |
| And deriving 210,000 keys on all cores, and a bit set of departed routers for the plan's churn | 15, 16, 14 |

The reports are equal in every field. What remains hardly depends on the failures: deriving the keys and the plan. The 5 minutes were not
reproduced. The real hosts had about 100,000 failed lookups each, and some lost up to 61% of their time to the hypervisor.

## The verdict

A run with excused failures could have failed, but its exit code says whether a promise was broken, and scenarios that overload or partition a network
rely on that. So it has a third level, `degraded`, and the counts come first.

## Method of the echoes

On sockets, `measured_baseline_latency_ms` is the same round trip, made by bare echoes during the run, also for each segment. Echoes use the
routers' sockets, event loops and link delays, but no fault, NAT, loss or uplink limit of the scenario applies, and they count as no traffic.
Their rate is 2% of `lookups_per_second`, and at least 5 a second. Besides `p50` and `p99` of those that returned, it has `echo_count`,
`lost_count` (not back within 10 s) and `excess`: the `mean`, `p50` and `p99` of what the machines added to each echo's own link delays.
