# One driver for sockets, the simulator and many hosts

Every event must mean the same on real sockets, in a parallel deterministic simulator, and on 1,000 machines without a
controller. The alternatives below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where faults live | In the driver, above a host that offers only timers, datagrams and numbered disks | Crash and pause in each host: two implementations that could disagree |
| Applying faults | Recompute a router's state from its fault list at each transition | Apply and undo each fault: wrong for overlaps, and for a process that restarts in mid-run |
| The date | Every run starts at one fixed date | Real time: routing keys, and so `closest_to` and Sybil identities, would depend on the start time |
| The end of the setup | Once all services are saved; fixed with `rotate` or on several hosts | Always dynamic: the first publishes must already know the time of a rotation |
| Services under churn | Hosted on routers that never quit | Moving them: needs state shared between routers |

## Grinding

An identity closer than the closest floodfill takes work inversely proportional to that floodfill's distance. The
estimate for `redwater.toml` was 3 CPU-seconds. It took 720 (93 s of wall time on a busy 32-core machine); the estimate
had used the typical distance, and the work is set by the smallest one. Hence `scenario grind`, whose output all hosts
share, and a cap of 256 times the typical work. With that file, one core of the busy machine launched the JVM and derived
the plan for 1,000 hosts in 9.4 s, including the JIT warm-up that was later removed.

## Several processes

Four processes on loopback ran 120 routers with aged Sybils and a rotation. One was killed with SIGKILL and started
again 4 s later. The merged report had 4,334 lookups, 4 failed, and no violation. Merged publishes took 19 bytes each,
and a partial report 8 KB.

## The shipped scenarios

| File in `scenarios/` | Routers | Exercises |
|---|---|---|
| `i2pd-parity.toml` | 128 | Latency and cost without link delay; 4 of 80 floodfills silent |
| `i2pd-parity-processes.toml` | 128 | The same at 2,000 lookups a second with a longer warmup, for `tools/run-processes` |
| `redwater-ratios.toml` | 6,000 | CPU per lookup with Redwater's routers, services and lookups per floodfill |
| `peak.toml` | 4,000 | Redwater's load per floodfill, with lossy links and 5% silent floodfills |
| `faults.toml` | 4,000 | Every kind of fault, with short record lifetimes |
| `unreliable-relays.toml` | 1,000 | 2% loss, NAT, large records, and relays that quit or discard cells |
| `thin-uplinks.toml` | 1,000 | The same links with uplinks from 32 KB/s, and frequent republishing |
| `rotation.toml` | 4,000 | All routing keys rotate at once |
| `sybil.toml` | 4,000 | Fresh and established Sybils |
| `hot-key.toml` | 4,000 | Thin uplinks, a flash crowd and a surge |
| `hot-key-capacity.toml` | 3,000 | Up to 20,000 lookups a second of one key, on floodfills with 128 KB/s |
| `hot-key-step.toml` | 3,000 | The same floodfills, and one step from 20 to 13,000 lookups a second |
| `sudden-crowd.toml` | 20,000 | One step to 18,000 lookups a second of a cold key, on one-core hosts |
| `promoted-seniors.toml` | 1,200 | Sybils take such a key, and new members of its senior group must catch up |
| `captured-hot-key.toml`, `captured-region.toml` | 4,000; 3,000 | Sybils take a hot key whose seniors have no spare member; alone, and among other keys |
| `hot-key-overload.toml` | 200 | A crowd and a surge of stores that fill all floodfills, a fifth of which are hostile |
| `hot-key-processor.toml` | 6,000 | One step to 2,000 lookups a second of one key, for the [processor model](../docs/simulator.md#processors) |
| `surge.toml` | 200 | Load rises in steps to 20 times the base rate, on 2 cores |
| `surge-publishes.toml`, `surge-small.toml`, `surge-skewed.toml` | 200, 40, 800 | The same with five times the publishes; few routers and uniform keys; NAT and a steep skew |
| `surge-steal.toml` | 200 | The same while another program takes half of the cores for 2 s of every 4, for the simulator |
| `slow-uplink.toml` | 200 | The same on uplinks that are far slower than the configured limit |
| `store-surge.toml` | 250 | 180 services per floodfill, a surge of stores, and a partition that heals after a rotation |
| `crash.toml` | 1,000 | Lookups after a tenth of all routers crash, among floodfills that few relays have measured |
| `crash-repair.toml` | 600 | The same until after the removal. It fails by a [known issue](../docs/known-issues.md). |
| `churn-2500.toml`, `churn-10000.toml`, `loss-2500.toml`, `loss-10000.toml` | 2,600; 10,100 | Membership under churn and the loss of a quarter, for the simulator |
| `silent-5.toml`, `silent-20.toml` | 260; 1,200 | The eviction of floodfills that drop all requests |
| `removal-storm.toml` | 5,000 | The cost of membership among 2,500 floodfills, with churn and the loss of a tenth |
| `mass-join.toml` | 1,860 | 1,500 volunteers that join 300 floodfills at once |
| `removal-collapse.toml` | 1,200 | A load step on slow hosts while a tenth of the floodfills are removed, for the simulator |
| `cold-start.toml` | 2,000 | 100 one-core machines restart together under full load, for the simulator |
| `reserve-100.toml` | 2,000 | Load steps to 5 times Redwater's per machine, then a hot key, for 100 one-core machines |
| `thousand-hosts.toml` | 20,000 | Redwater's load on 1,000 one-core machines, for the simulator |
| `publish-cost.toml` | 800 | Upkeep and the cost of a publish, without lookups |
| `full-size.toml` | 60,000 | The whole target network through a rotation, for the simulator |
| `redwater.toml` | 20,000 | 2,500 floodfills, 150,000 services, 40,000 lookups a second |
| `virtual-machines.toml`, `stalling-hosts.toml` | 3,750; 1,400 | The peak on hosts that stall as [real virtual machines](../docs/simulator.md#processors) do |
| `redwater-limits.toml` | 60,000 | The same load, with a crowd, steps up to three times the peak, and the loss of a tenth of the routers; for [several hosts](../docs/multi-host.md) |
| `million-services.toml` | 60,000 | A million services at the peak, and the same loss; for several hosts |
| `million-services-slice.toml` | 3,000 | A twentieth of a million services on 10,000 floodfills, a quarter of which crash |

## Hostile modes

These modes apply on real sockets too. A hostile router answers probes and presence requests honestly, so only
[audits](../docs/protocol/membership.md#eviction) remove it. The testbed marks audits, so that the evasive modes can pass them. As a relay it damages only other routers' tunnels.

| `mode` | Floodfill | Relay |
|---|---|---|
| `drop` | Never replies. | Discards builds and cells. |
| `stall` | Replies after 5 to 30 s. | Handles each datagram after 5 to 30 s. |
| `ack_and_drop` | Confirms stores, takes their upload and discards it. Serves what it had before. | Builds tunnels and acknowledges cells, but returns no cell. |
| `stale` | Stores, but serves its oldest version or its oldest unexpired one. | Replays each returning cell within 5 s. |
| `not_found` | Stores, but denies having any record. | As `ack_and_drop`. |
| `forge` | Answers lookups and stores with a bad signature, an altered or removed body, another owner's record, its own record, random bytes or an unbacked version. | Flips a bit in each request cell, under a valid link tag. |
| `busy` | Refuses everything with `BUSY`. | Discards half of the datagrams. |
| `mixed` | One of the above per request. | One of the above per datagram. |

In reconciliation, `ack_and_drop`, `stale` and `not_found` list no records, and `forge` flips a bit in each reply.

## Settings and diagnosis of a host

A host needs no options. With one core, or with `--threads 1`, it gets the [JVM settings](../docs/cli.md) of `netdb router`, and
starts faster if `netdb load-classes` has created the class data archive beforehand. A one-core machine has little reserve at
20 routers and 40 lookups a second.

A host with several routers sends delayed datagrams in batches, up to 8 ms apart, which changes a link's delay by at most an
eighth and keeps its mean.

| Source | Interval | Content |
|---|---|---|
| The output of `run-host` | 5 s | Services saved; publishes and lookups ended and failed, with the latest failure; the process's CPU use; the maximum and mean lag of timers, which is the queueing delay of the event loops |
| `counters.log` in the data directory | 10 s | The second of the run, then `NAME=INCREASE` for each [router counter](../docs/monitoring.md), summed over the host: datagrams by type, queries by request, refusals and public-key operations |

Both are readable during the run; afterwards, the report has [each host's time](../docs/reports.md#hosts). A host that launches after the start time starts its overdue routers at once, which can overload a one-core machine.

`check-host --clock-allowance` (default 100 ms) is the largest difference between hosts' clocks. A save binds only the lookups that
begin at least that much later, and each fault is extended by it at both ends.

A host refuses to begin a run whose setup is over. Starting a JVM takes
about 5 s of CPU time, so give 8 processes per core `--setup 180s`, or the first publishes fail.

The CPU time of a killed process is not counted. A step of a host's clock during the run reaches its routers' wall clocks. The history keeps true time, because it reads
the wall clock only when the process starts.

## Phases of a run

A router hosts its services [as it does in production](../docs/protocol/directory.md#a-hosts-publish), with its own renewals, retries and repairs. The scenario only gives them new entry points.

| Phase | Length | What happens |
|---|---|---|
| Setup | Until every service is saved | Routers start, and services publish at 2 a second per floodfill; both slow down while the host is overloaded. |
| Warmup | `warmup` | Lookups rise to their full rate over its first three quarters. Answers are checked but not timed. |
| Measured part | `duration` | Event times count from its start. |
| Drain | 11 s | No new operation starts. One that is still pending at the end has failed. |

The setup has a fixed length if `setup` is given, if the scenario sets the time of a rotation, and on several hosts. Then only
publishes slow down, until 20 s before its end, and a warning says if some services were not saved in time. Every run starts at 2030-01-01 12:00 UTC on the routers'
clocks, so that a seed always gives the same routing keys.

On real sockets each progress line ends with the cores in use and how late timers run. Timers that stay hundreds of
milliseconds late mean that the machine is too small for the scenario: requests time out, and their retries keep it
overloaded. The scenarios of 4,000 routers need a large, otherwise idle machine, and a limit of open files above their
router count.

## Details of scenario keys

These details complete the tables of [scenarios](../docs/scenarios.md#keys).

- The initial floodfills have ages that are uniform from 1 to 365 days, and up to 16 of them are the seeds. Services are spread over the routers that stay honest and never fail permanently.
- Lookups are shared by all honest, running routers, including those that are cut off or have just started.
- The phases of `republish_interval` are uniform. A record lives 1.1 times the interval, so its router renews it up to a tenth earlier. Each retry is a new operation.
- A firewalled router receives only from peers that it sent to within 60 s. A capped uplink queues 1 s of traffic and drops the rest.
- `known_floodfill_percent` does not apply to the seeds. A padded record has 3 entry points. With `authorized_percent`, every reader is authorized.
- A positive `percent` chooses at least one router, and may be fractional. With `group` it is a share of that group. Sybils have no role.
- A crashed router restarts from its disk and the seeds alone. `backup_at` is at most `at`. The first 128 datagrams of a paused router wait in its socket buffer, and those of a suspended one are lost.
- Clock steps leave timers unaffected. Steps with the same time and offset give floodfills and readers one wrong clock.
- The checker counts floodfills that have opted out as faulty replicas.
- Grinding Sybils stops at 256 times the typical work, with the closest identities found.
- Routers know the time of a `rotate` in advance, and each acts by its own clock. `rotate` events replace the schedule of `rotation_period`.
- A router without faults submits the document of `change_parameters`. Routers' records have the services' lifetime in such a scenario.
- A `load` event applies on top of any other, and leaves lifetimes unchanged. Retired services publish at once when the event is undone.
- The targets of `delegate` start the run with a delegated key, and publish at once with the new one.
- `rotate`, `change_parameters` and `delegate` take no `duration`.

## The benchmarks

These `netdb scenario` commands take no scenario file. Each accepts `--json`.

| Command | Measures | Takes |
|---|---|---|
| `benchmark-floodfill` | Queries per second on one core, and [overload](../docs/overload.md). Needs Linux. | a few minutes |
| `benchmark-gateway` | A steady rate of lookups through one [gateway](gateway.md#runs-by-interface), with small records or with `--padding`. Needs Linux. | |
| `benchmark-interfaces` | Publishes and lookups through the command, the HTTP API and the Java API, and a router's start, on a temporary devnet. | 2 minutes |
| `benchmark-hosting` | Batches of 10 and 10,000 services through each interface on a temporary devnet, and with `--restart` their return after a lapse. Needs Linux. | 10 minutes, and 13 more |
| `benchmark-memory` | Resident memory of a floodfill process with a table of 2,500, 1,100 records, 130 queries and 7 stores a second. Needs Linux and 2,500 file descriptors. | `--duration`, 10 minutes by default |
| `benchmark-join` | A new router's time to its first answer, and its idle traffic, among 2,500 simulated floodfills. | 10 minutes |
