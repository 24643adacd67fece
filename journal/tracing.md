# Where the time of a call goes

On 128 machines lookups had a p99 of 1,434 ms, against about 870 ms in the simulator, and nothing showed why. A lookup crosses about ten
machines, whose clocks differ by tens of milliseconds, and the product may carry no identifier from one router to the next (R11, R12).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Each router logs events, and the logs are joined afterwards | 40,000 lookups a second with about 25 datagrams each are too many to collect. Sampling by latency needs the end of a call before its beginning. |
| The origin alone times its phases | It cannot look into a round trip. It is what `/metrics` has. |
| A causal path that timers and storage callbacks inherit | One `DeadlineTimer`, one batch and one fsync serve many calls, so the path would be that of whichever call came first. |
| **A causal path that only datagrams inherit, and spans in the core for every other wait** | Every call is traced, so the slowest 1% is unbiased. A host stores about 20 further bytes per call. |

A path is a vector of microseconds by cause. The one that reaches the result is the critical path. On sockets it travels in a trailer that
the testbed strips before the router or the traffic counters see the datagram. All durations are measured on one clock, except the transit
from a write to its read. That includes the difference of two clocks, and these differences cancel because the path returns to its origin.

The core only names waits. `Span.resume` charges all time since the span's last event to one cause. `Span.join` keeps the path of the
input, if that belongs to the same call. Reports sum the vectors in latency buckets of 4.4%, which take 39 bytes each in a partial report.

## What the first version got wrong

- **A pure critical path has no wait for the quorum:** the slowest needed reply is just more link delay. Link delay beyond that of the first
  reply is therefore relabelled, while the queues on that reply's path keep their parts.
- **Timed-out lookups were all `origin_wait`,** with nothing unexplained. `SharedLookups` resumed the call's span where it had to join it. The
  first guess, a queue for permits, was refuted by a load too low to have one. Parts that add up prove nothing about their labels, so
  `AttributionTest` has one scenario for each of the main causes.
- **Further attempts were one part,** and 70% of the slowest 1% after a crash. They are now divided by the earlier attempt's outcome.
- **A silent replica** was expected to show as `fan_out_timeout`. On links of 100 ms that is 10 ms; its replacement's round trip is `quorum_wait`.

The wait in a socket's receive buffer cannot be told from the network's transit, because Netty exposes no kernel timestamp. On loopback,
where the network takes no time, `network_transit` and `late_timers` of the median were 4.4 and 4.5 ms in one process, and 10.9 and 9.3 ms in
three. Bare echoes in the second run took 23.7 ms more than their link delays.

## Cost

`scenario run` with 300 routers and 2,000 lookups a second on 3 cores of a busy machine, the four builds alternately. The last column is from
one further run each with Flight Recorder: the samples of Java execution whose innermost frame of this project is in a tracer. It
excludes the kernel and the garbage collector.

| Tracer | CPU per lookup, us | p50, ms | Samples |
|---|---|---|---|
| Before the spans | 1,042; 933; 1,106 | 469; 458; 486 | |
| `Tracer.NONE` | 1,120; 1,111; 958 | 476; 478; 470 | 0 of 866 |
| A router's metrics | 962; 940; 1,132 | 468; 466; 477 | 13 of 1,051 (1.2%) |
| Causal paths and trailers | 1,054; 1,065; 1,086 | 489; 481; 480 | 25 of 431 (5.8%) |

One build's runs differ by up to 20%, so the CPU times cannot resolve the 2% that spans may cost when off. Only the samples support that.

A simulation of 1,000 routers with loss, a flash crowd and a crash gave the same report with and without tracing, apart from the breakdown,
in 82 and 83 s of CPU. Under a surge with 79,277 failed lookups, and with unreliable relays, no band had 0.01% unexplained.

## What the breakdown includes and costs

Further attempts, cell repair, timeouts and a proxy's parts include the queueing within them. On sockets the testbed appends up to 109 bytes
to each datagram, which count as no traffic.

## The parts of the breakdown

`latency_breakdown`, also in each segment, divides the critical path of every lookup by cause. `median` covers the lookups from p45 to p55, and
`slowest_percent` those above p99. Each has `mean_ms`, and `parts_ms`, which adds up to it. `hot_keys` (live, with over 250 lookups a
second), `other_keys`, `missing_keys` and `publishes` have the same two fields and a `count`.

| Part | Time |
|---|---|
| `origin_wait` | Until the first attempt has a permit, or until a later call's operation that answers this one. For a publish, also a lookup that it has stopped waiting for. |
| `tunnel_wait` | From then until there is a table and a tunnel. |
| `link_delay` | The scenario's delay on the tunnel and to the first replica that replies, both ways. |
| `quorum_wait` | Further link delay until the last relay has its quorum, including that of replaced or repeated queries. |
| `fan_out_timeout` | The last relay waits for a reply that does not come. |
| `record_transfer` | A record is pulled after the quorum, or a replica waits for its upload or flood. |
| `cell_repair` | From a lost cell until its retransmission. |
| `proxy_batch`, `proxy_attestation` | A proxy holds the query or its answer, and asks the replicas. |
| `further_attempts_silence`, `_response`, `_refusal` | From the first attempt until the one that completes the call, with backoffs and permits. The suffix tells whether the earlier attempt got no response, an insufficient one, or `BUSY`. |
| `version_fsync`, `record_fsync`, `counter_announcement` | The reader saves the version; a replica saves the record, and announces its write counter. |
| `uplink_queue` | In the scenario's capped uplinks. |
| `computation`, `late_timers` | In the routers' tasks, and from a timer's deadline until it runs. On sockets each link's delay is such a timer. |
| `host_queue` | A received datagram waits for a simulated processor, a paused router or a router's own queue. |
| `network_transit` | On sockets, from a write to the read: the real network and the receiver's socket buffer. Busy event loops add about as much here as to `late_timers`, so the difference estimates the network's share. |
| `failure_penalty` | What a failed call lacks of 10 s. |
| `unexplained` | The rest, such as a hostile relay's stall. |

Further attempts, cell repair, timeouts and a proxy's parts include the queueing within them.
