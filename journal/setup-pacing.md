# Starting thousands of routers on one host

`peak.toml` first failed on real sockets in its setup: nearly every publish failed with "cannot reach most floodfills".
All runs below shared a 32-core machine with other work (load average 13 to 70), so they rank the options only roughly.

Counted in the simulator, a router's start costs about 250 key agreements and 47 signature checks across the network.
Once the host is saturated, replies come later than the protocol's timeouts, and the retries keep it saturated: 1,000
routers stayed at 8 cores for 100 s with almost no publish saved.

| Attempt (JDK 17 unless noted) | Result |
|---|---|
| 500 starts/s, then 1,200 first publishes/s | 1,831 of 24,000 services saved after 165 s |
| Starts accelerating to 240/s, 800 publishes/s | None saved; the process got 11 cores |
| The same under `nice -n -10` | No change |
| Compiling the cryptography in a loop first, run beside a control, 1,000 routers | No gain: 37 against 117 services saved after 30 s. The guess that cold cryptographic code was the cause was wrong. Removed |
| 133 starts/s, and postponing a start or first publish whose timer is 20 ms late | All 24,000 saved in 75 s with no failed publish, in 2 of 3 runs. Kept |

The step to 6,400 lookups/s then overloaded the host within 5 s. With a ramp over the warmup it carried 3,000
lookups/s on 13.6 cores, and collapsed near the full rate with about 20 cores. A run on JDK 25 with ZGC lost its cores
to other work during the setup. At a quarter of the size a lookup costs 3.0 ms of CPU on this machine, so the full
scenario needs an estimated 20 cores or more to itself. In stack samples, X25519 was about 40% of the event loops' busy
time; the kernel had 23% of the process's CPU time.

The progress lines now show the cores in use and the lateness of timers, which tell an overloaded host from a protocol
failure.

The quarter-size scenario (1,000 routers, 1,600 lookups/s) at commit d79e040 had no violation and no failed lookup, with
a p99 of 897 ms over a floor of 675 ms. It cost 4.7 ms of CPU per lookup on 16 event loops, against 3.0 ms on 8 loops at
an earlier commit. Waking idle loops is the suspected cause; that was not isolated.

## First publishes on slow hosts

On [500 one-core machines](where-the-time-goes.md), about 42,000 first publishes failed. A first publish had become a claim and a store, each with its announcements, and a setup of fixed length never slowed down.
We reproduced the overload with 6,000 services on 40 modelled cores: 300 us per datagram, three times that when cold. One run each, not repeated on real machines:

| | Failed publishes | All saved after |
|---|---|---|
| Before | 6,557 | 90 s |
| [Write counters in batches](publish-cost.md#write-counters-in-batches) | 1,819 | 85 s |
| **And a host whose timers are late postpones first publishes, until 20 s before the setup ends** | 168 | 80 s |
