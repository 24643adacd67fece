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
