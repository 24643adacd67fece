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

## All fields of a report

[Reports](../docs/reports.md) introduces the main fields of `report.json`. These are the definitions of all of them.

Latency, load and cost cover the measured part; an operation belongs to the moment at which it was scheduled to start.
`violations`, `excused`, `outside_precondition`, `checked` and `examples` cover the whole run, warmup included.
Times ending in `_s` count from the start of the measured part. A kilobyte is 1,000 bytes. A ratio or a percentile of
nothing is 0 in `report.json`, and a gap in the chart.

### Verdict

`verdict` counts failed calls and lapses whether or not the checker excuses them. It has
`failed_lookup_count`, `failed_lookup_percent`, `failed_publish_count`, `lapsed_count`, `violation_count` and a `level`.

### Operations

`lookups` and `publishes` (of services) have the same fields:

| Field | Meaning |
|---|---|
| `count`, `per_second` | Operations, without those whose router crashed or quit before they ended. |
| `by_status` | Counts of `FOUND`, `NOT_FOUND` or `SAVED`, and of `BUSY`, `UNAVAILABLE` and `REJECTED`. An operation that never ends is `UNAVAILABLE`. |
| `failed_count` | The last three together. Operations of routers that are paused or cut off are included. |
| `unconfirmed_count` | Results that rest on less than full quorums (R6). |
| `latency_ms` | `p50`, `p99`, `p999` and `max`, from the scheduled start. `BUSY` and `UNAVAILABLE` count as at least 10 s. |
| `success_p50_ms`, `success_p99_ms` | Lookups only: the latency of those that succeeded. |
| `worst_window` | The same fields for the 10 s with the highest p99 (then the most failures), and their `start_s`. |
| `failed_on_impaired_hosts`, `failed_on_other_hosts` | Lookups only: `failed_count`, divided by whether the origin's host is [impaired](../docs/simulator.md#processors). `timeline` has both, with the suffix `_per_second`. |
| `failures_on_other_hosts_until_s` | Lookups only: the end of the last interval of `timeline` in which a failed lookup of such a host began, or 0. |
| `live`, `missing` | Lookups only. A key is live if it had a saved, unexpired record or was found. |

Percentiles are rounded up by at most 0.1%, and by at most 0.8% in `worst_window` and `timeline`.

`baseline_latency_ms` has `p50` and `p99` of a round trip over 4 random links of the scenario, from 20,000 samples:
the floor for one query through one tunnel.

On sockets, `measured_baseline_latency_ms` is the same round trip, made by bare echoes to which no fault or loss of the scenario applies. Each segment has it too.
It also has `echo_count`, `lost_count` (not back within 10 s) and `excess`: the `mean`, `p50` and `p99` of what the machines added to the link delays.

### Correctness

[guarantees.md](../docs/guarantees.md) defines each check.

| Field | Meaning |
|---|---|
| `violations` | `promise_1` to `promise_4`, `anonymity`, `confirmed_read`, `wrong_answer`, `save_quorum`, `late_call`, `lookup_availability` and `publish_availability`. One lookup can count under several. Any of them fails the run. Promises 3 and 4 count once per key and snapshot. |
| `excused` | What is no violation, although a caller saw it: `failure_count` (lookups and publishes that ended `BUSY` or `UNAVAILABLE`), `overload_count` (those of them that overload excused) and `wrong_answer_count` (after an undetectable rollback). Of the last, `confirmed_count` were confirmed, `not_found_count` were `NOT_FOUND`, `saved_count` were `SAVED`, and the rest stale records. `hostile_count` has the further wrong answers that liars among too many faults excuse. |
| `outside_precondition` | `lookup_count`, `failed_count` and `stale_count` of the lookups of live keys by connected routers that promise 1 does not cover. Failed means any result but `FOUND`, or more than 10 s. |
| `checked` | How many routers, lookups, records, replicas and acknowledgments each check covered, and how many lookups were disconnected or abandoned. A check that covered nothing proves nothing: promise 3 needs a run and a lifetime of over 60 s. The fields that end in `_after_data_loss`, `answers_among_liars` and `overload_refusals` repeat those of `excused`. `refusals_below_goodput_floor` counts `BUSY` results that only the goodput floor makes violations, and `promise_1_wrong_answers` the violations of promise 1 that are answers. |
| `examples` | The 10 earliest of each kind of violation, and of `failed_lookup`, `stale_lookup`, `failed_missing_key_lookup` and `failed_publish`. |
| `targets` | Per Sybil or flash-crowd target, while its event lasts: `rank`, `event`, `at_s`, `lookup_count`, `failed_count` (any result but `FOUND`), `unconfirmed_count`, `stale_count`, `latency_ms`. |
| `targets[].other_keys_on_replicas` | For a flash crowd: lookups of the keys that share at least one of the target's 8 closest, `before` and `during` the crowd. |

Examples name routers and keys by their index in the scenario, which for a service is its rank minus 1. Each router's faults follow it in brackets.

### Cost

| Field | Meaning |
|---|---|
| `cost.bytes_per_lookup`, `cost.datagrams_per_lookup` | Everything that any router sent, with IP and UDP headers, lost datagrams, stores and upkeep. |
| `cost.cpu_us_per_lookup` | CPU time of the whole processes, load generation and recording included. |
| `cost.busiest_floodfill_kbytes_per_second` | The highest mean sending rate of a floodfill, in all its roles. |
| `cost.kbytes_per_second` | The network's traffic by class, see below. |
| `stores.count`, `stores.per_second` | Publishes of services and routers, counted once per routing key: twice near a rotation (R3). |
| `stores.flood_bytes_per_store` | Bytes between floodfills per store, in both directions. |
| `stores.worst_window_over_usual` | `store` plus `flood` traffic of the worst 10 s (`worst_window_kbytes_per_second`, `worst_window_start_s`) over `usual_kbytes_per_second`: the median window, after scaling each to one store per publish. The ratio includes `load` events and the random variation of the publish rate, which is large in small networks. |

| Traffic class | Datagrams |
|---|---|
| `tunnel` | Everything on the links of tunnels: lookups, stores, builds, probes and acknowledgments look alike there. |
| `lookup` | Lookups between last relays and floodfills, and the requests to and from proxies. |
| `store` | Stores between floodfills and last relays, or routers that publish their own record. |
| `flood` | Stores between floodfills. |
| `reconciliation` | Catch-up and periodic reconciliation. |
| `other` | The rest of `total`: other request types such as membership, and queries that were lost, retransmitted or refused before decryption. |

### Hosts

`hosts` has their `count`, and `median_cpu_percent` and `busiest_cpu_percent` in percent of one core. On sockets it also has the figures
below, as does each segment's `hosts`: the `median`, `p90`, `worst` and the index `worst_host` of each. For idle time, less is worse.
A figure that no host measured is absent; those of the kernel need Linux.

| Figure | Meaning |
|---|---|
| `computing_percent`, `kernel_percent`, `disk_percent`, `stolen_percent`, `idle_percent` | The time of the cores that the process may use, whoever used them. They add up to 100. Disk time is idle time while a task waits for the disk. Linux only samples the division between the first two. |
| `event_loops_percent`, `outside_process_percent` | Parts of the first two: the routers' threads, and everything but the host's process. |
| `gc_pause_percent` | Elapsed time in pauses of the garbage collector. |
| `mean_timer_lag_ms`, `max_timer_lag_ms` | The queueing delay of the event loops. |
| `udp_drops_per_second` | Datagrams that the kernel discarded in the host's network namespace. |
| `success_p50_ms`, `success_p99_ms`, `failed_lookup_percent` | The lookups of the host's own routers. |

`hosts.by_host` lists each host's `index`, its figures, those of its `segments`, and `setup_s`: the seconds from the start of the run until all its
services had been saved, or null. `hosts.setup_s` has that time for `half` of the hosts, for `p90` and for `all`, and the `last_host`.

### Work per success

A success is a lookup that ended `FOUND` or `NOT_FOUND`, or a service's publish that was `SAVED`. These fields are in
`cost` and in each segment. They divide all of the network's work, upkeep included.

| Field | Meaning |
|---|---|
| `datagrams_per_success`, `datagrams_per_router_second` | Datagrams sent. The second divides by the initial routers. |
| `datagrams_per_successful_lookup`, `membership_queries_per_second` | Datagrams sent per successful lookup alone, and the membership queries that floodfills decrypted. |
| `per_success.datagrams` | By datagram type. |
| `per_success.queries`, `.replies`, `.transfers` | By request type, counted at the target: decrypted queries, replies, and the datagrams that request and carry attachments and uploads. While key agreements queue, the last two may be counted under another request's type. |
| `per_success.crypto` | `key_generation` and `key_agreement` (both X25519), `signature` and `verification`. |
| `cost.store_datagrams_per_publish` | Datagrams of `store` and `flood` exchanges per publish of a service or router. It lacks those on tunnels, whose content is not observable: see `datagrams_per_added_success`. |

### Segments

`segments` has one element for each span between two event times, rounded down to seconds. The summary prints them as
tables if there are several.

| Field | Meaning |
|---|---|
| `start_s`, `length_s` | The span. |
| `offered_per_second`, `goodput_per_second` | Lookups that were due to start in the span, and those of them that succeeded (`ok/s` in the table). |
| `goodput_by_completion_per_second` | Successful lookups that ended in the span (`goodput/s` in the table). Use it under overload, where a backlog completes after the span in which it began. `timeline` has it too. |
| `success_p50_ms`, `success_p99_ms` | Latency of the successful lookups alone. |
| `busy_p99_ms` | The actual time to a lookup's `BUSY`. |
| `lookups_by_status`, `publishes_by_status`, `saved_publishes_per_second` | Results. |
| `lapsed_count` | Services whose last saved record expired in the span although their router was connected and had begun a new publish. `publishes.lapsed_count` is the sum. No service can lapse in a run that is shorter than a record's lifetime. |
| `datagrams_per_added_success` | The rise in datagrams a second over the first segment, divided by the rise in successes a second: an operation's cost with its tunnel and without upkeep. |

### Run and timeline

`run` has the `mode` (`sockets` or `simulator`), `crypto` (`real` or `stand-in`), `seed`, the network's size,
`duration_s`, `clock_allowance_ms` and the `events`.

`run.non_default_settings` has the `value` and the shipped `default` of each key of `router.toml` and `network.toml` in which
the run differs from a deployed router. `floodfill`, `reachability` and `address_prefix_rules` always do. Besides, initial
routers are given their first table, and routers of one process share a database and parsed rosters. Command-line options are not listed.

`timeline` has one element per interval, with its rates, latencies and traffic classes. An interval is 1 to 10 s, depending on the length of the run.
