# Pacing repairs

## Problem

In `store-surge.toml` a partition heals after a rotation. On two slow real cores the processors then stayed saturated for 45 s, and half of the lookups failed.
Counters showed the cause: every floodfill fetched from all its peers at once, peers serve fetches as upkeep, and the receivers verified 1.8 signatures per stored record.

## Options

Simulated, with twice the scenario's processor costs, which saturates it for 20 s. One run each; the figures are of the 30 s after the healing.

| Option | Failed lookups | Failed publishes | Median success | Violations |
|---|---|---|---|---|
| Before | 124 | 272 | 1,745 ms | 37 |
| A fetch is admitted like a retry | 33 | 88 | 1,335 ms | 8 |
| **Under pressure, one fetch per 300 ms** | 22 | 43 | 1,073 ms | 3 |
| One per second | 22 | 43 | 1,368 ms | 7 |

None violated promise 3. A limit on the fetches in flight was not built, because one stalling peer would block a catch-up.

## Sessions and the compiler, on real sockets

`store-surge.toml` ran on 2 cores of virtual machines with 8, two to four runs side by side. Their hosts were contended at times, which mattered more than any option, so compare only within a row.
The figures are violations per run. *Paced* is `73cfcd06`: a session's start takes a turn of the pacer, and a session filters only the versions of its next fetch.

| Compiler options | Unpaced | Paced |
|---|---|---|
| Default | 32; 86 | 1; 26 |
| Default; then with trap limits of 0 and a low priority of C2, at the same time | Not run; then 0 | 0; then 0 and 0 |
| The same | 19; then 0 | 85; then 0 |
| The same | 0; then 0 | 0; then 0 |
| Trap limits, and thresholds scaled by 0.1 | 0; 0; 0 | |
| The same, with all 8 cores in use | 93; 32; 79; 385 | |
| Trap limits, and thresholds scaled by 0.3, as shipped | 1; 1 | 0 |
| The same | 4; 2 | 1 |
| The same, on three machines | 1; 14; 3 | 0; 8; 1 |
| The same, `8d867fbe`; beside it, with thresholds scaled by 0.1 | | 123; 10; 6, and 244; 7; 0 |
| As shipped, a build near `2dbac3aa` beside `8d867fbe` | 0; 182; 6 | 0; 77; 15 |

In the last row the virtual cores waited 0.07, 7.4 and 4.4 s for their hosts in the 15 s after the healing, and the paced medians were 0.65, 1.91 and 1.52 s. We did not record that wait for the other rows.
Three clean runs of the final code are **not shown**.

Pacing was better in 8 of the 10 pairs that differed, so we kept it. It does not apply in a floodfill's first 2 minutes, when it would delay the catch-up after a restart by 300 ms per peer.
Pacing only the sessions whose range had widened gave 0, 10 and 3 violations beside the row with three machines.

In a profile of the paced code, digests, listings and their filtering still take about 40% of the Java samples after the healing. Every peer lists the same missing versions, because one difference lists
a sixteenth of the store. Listing from one peer first is the next thing to try.

The pacer once [prolonged the overload](bugs/691-late-proxies.md#the-origin-of-those-loads-a-paced-catch-up) that it reacts to. Retries that a gap refuses now bring the next fetch forward.
