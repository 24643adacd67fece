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
