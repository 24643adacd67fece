# A parallel simulator with one result per seed

## Problem

The target network produces about 2 million events per virtual second, too many for one thread. A failure is only
useful if its seed reproduces it, on any number of threads.

## Options

| Option | Outcome |
|---|---|
| One queue on one thread | Kept for small runs, as the one-shard case of the same engine. |
| Optimistic execution with rollback | Not built: the production core cannot snapshot its state. |
| Windows as long as the minimum link delay | Chosen. With 20 ms round trips, shards synchronize 100 times per virtual second. |

Events of equal time are ordered by the creating router's own counter and index. A global counter would depend on thread
timing. Loss and all other randomness come from per-router generators, and the driver decides only between windows.
`ScenarioSimulationTest` compares the report, the counters and the event count on 1 and 3 threads.

## What failed

- The first stand-in also replaced SHA-256. All 64 generated scenarios then violated promise 3, because the checker derives
  routing keys by itself. Giving the checker the routers' hash would have cost its independence, so the hash is real.
- Hostile relays first filtered all tunnel datagrams, their own tunnels' included, so their own lookups failed and
  counted against promise 1. They now act only on links that an incoming build opened.
- Sending an event dereferenced the destination router and its shard: 10.2% of 1,824 profile samples in `faults.toml`.
  Events are now addressed by index, to padded inboxes. Adding to an inbox took 2.8% of 642 samples afterwards, but in
  another scenario, so the gain itself is not measured.

## Measured

On 32 virtual cores (AMD EPYC, JDK 17) with a load average of 40 to 80 from other work. Windows end at a barrier, so a
descheduled thread stalls all others; these times are upper bounds.

| Run | Threads | Virtual time | Events | Wall time |
|---|---|---|---|---|
| `i2pd-parity.toml` | 1 | 65 s | 7.8 million | 30 s |
| `faults.toml` | 16 | 174 s | 46 million | 176 s |
| `full-size.toml`, stopped in its setup | 8 | 65 of 231 s | not counted | 440 s |

The full-size run had started 60,000 routers and saved 143,485 services without a failed publish. It got 3.3 cores on
average, and its heap held 23 GB after a young collection. [A later run](full-size-simulation.md) completed.

The profile is flat: no method has more than 7% of the samples. The top entries are the stand-in's checksum, the event
queue and hash table lookups, which suggests cache misses.

## The model

`--threads` limits the threads; a run uses at most one per
100 routers, and only one if the shortest round trip is under 2 ms. Set the heap with `NETDB_JAVA_OPTS=-Xmx16g`.

| Part | Behavior |
|---|---|
| Links | A fixed seeded delay per pair of routers, at least 50 µs. Independent loss per datagram. No jitter, duplication or corruption. |
| NAT, uplinks, partitions | As on real sockets: the same code decides. A partition drops datagrams when they are sent. |
| Disk | A write is durable 5 ms after its call. A crash loses all writes that are not. |
| Pause | Timers and storage callbacks wait, 128 datagrams are buffered, and clocks keep running. |
| Processor | Computation takes no time, unless the scenario has a [`[processor]`](../docs/simulator.md#processors) table. |
| Cryptography | SHA-256 is real. The rest is a stand-in with the same sizes, built on a 64-bit checksum: it detects wrong keys, forged signatures and altered bits, but is not secure. `--real-crypto` selects the production primitives, and with them other keys and placements. The report names the choice. |
