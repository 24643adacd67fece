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
