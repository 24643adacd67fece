# JVM options of the launcher

A floodfill's process should stay within 128 MiB of resident memory, and scripts call `netdb lookup` in loops. The
options are in `packaging/bin/netdb`. [cpu-per-process.md](cpu-per-process.md) has the later ones: thresholds, huge pages and
the AOT cache.

All figures come from a 32-core virtual machine that other work kept at a load average of 17 to 75. Memory figures are
little affected by that. Times are pessimistic, and good only for comparing variants.

## The options in 0.2.0

| Commands | JVM settings |
|---|---|
| `router`, `join` | Serial collector; the heap grows from 32 MiB to at most 256 MiB; C2 with limited inlining, lower thresholds and trap limits of 0; transparent huge pages |
| `scenario run-host` with one thread | The same, with a heap of up to 70% of the machine's memory |
| `scenario run` | A router's thresholds and trap limits; Shenandoah collector; the heap takes 20% of the machine's memory from the start |
| other `scenario` commands | Parallel collector; up to 70% of the machine's memory. The young generation of `run-host` takes 10% |
| all others | Serial collector, C1 compiler only |

The class data archive is an AOT cache on JDK 25 or newer, otherwise AppCDS.

## Resident memory

Workload: a devnet of 8 floodfills and 1 relay, and sequential HTTP lookups of one service for 50 s, at 80 to 150 a
second. The table shows the range of RSS over the 8 floodfills, one run per cell. It does not cover a table of 2,500
floodfills or a full record store.

| Options, in addition to Serial GC, `-Xms16m -Xmn8m` and 2 malloc arenas | JDK 17, MiB | JDK 25, MiB |
|---|---|---|
| The JDK's default class archive | | 137 to 150 |
| AppCDS (also in all rows below) | 121 to 127 | 126 to 136 |
| `-Xms8m -Xmn2m` | | 126 to 135 |
| `-XX:TrimNativeHeapInterval=5000` | | 109 to 135 |
| C1 only | 93 to 95 | 100 to 101 |
| **C2 with limited inlining (chosen)** | 104 to 109 | 111 to 113 |
| The same, with `-Xms12m -Xmn4m` and `MALLOC_MMAP_THRESHOLD_=32000` | | 101 to 102 |

The first guess was that the Java heap mattered most. It was 18 MiB, and shrinking it changed nothing. `smaps` showed
about 30 MiB in malloc arenas, which vanished without C2: it is the compiler's scratch memory. Trimming returns it only
between compilations, so the peaks remain. Limiting inlining makes each compilation smaller.

C1 alone is smaller still, but Ed25519 and, on JDK 17, ChaCha20 run as plain Java, so a long-running router keeps C2.
The last row was not chosen because the target is met without it, and it makes collections twice as frequent. What
limited inlining costs a saturated router was not measured. `netdb demo` uses C1 only, since its routers live for
seconds.

Of the remaining memory, 37 MiB is the class archive and 14 to 18 MiB is `libjvm.so`.

## Class data archive

| JDK 17, five `./netdb lookup` commands, alternating | Wall time, s | CPU time, s |
|---|---|---|
| The JDK's default archive | 4.5, 4.3, 3.9 | 7.6, 7.3, 6.8 |
| AppCDS | 3.1, 2.8, 3.2 | 5.5, 5.0, 5.8 |

`-XX:+AutoCreateSharedArchive` does not exist on JDK 17, and an archive cannot be shipped because it belongs to one JDK
build. So the launcher runs the hidden command `load-classes` once, with four routers in one process, and dumps the
classes that it loaded. Only commands that start routers trigger this, so that a first `netdb --help` is not slow.

In the first version every router of a group that started together ran its own training. Creating the log file is now
the lock.

A command still takes about 0.6 s under this load, against a median of 5 to 9 ms for the same lookup over HTTP.
[interface-timings.md](interface-timings.md) continues from here, and measures memory with a full table.

## `netdb demo`, once built

| | JDK 17 | JDK 25 |
|---|---|---|
| All cores | 11.8 s, 9.4 s | 7.7 s, 8.3 s |
| Two cores (`taskset`), including the creation of the class archive | 40.7 s | 41.3 s |
