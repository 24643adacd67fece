# Rotating routing keys without a peak

## Problem

At a rotation every record needs new replicas. If 150,000 services republish at that moment, floodfills get a minute's
stores in each second, and each record is missing until its store succeeds.

## Options at 150,000 services

These are counts, not a run: `StoreCounts` in the testbed's tests uses the production code for routing keys and replicas and
sends nothing, so it shows neither retries nor queues. 2,500 floodfills, a publish every 10 minutes, clocks within 5 s, windows
of 10 s from 15 minutes before midnight to 5 after. Router records and early republishing are left out.

| Strategy | Peak stores/s | Over the same window without a rotation | Busiest floodfill, stores/s |
|---|---|---|---|
| No rotation | 262 | 1 | 7.6 |
| Naive: republish at midnight | 15,250 | 60.7 | 295.5 |
| Overlap: publish to every epoch of the record's lifetime (R3) | 524 | 2.00 | 12.3 |
| Overlap, and each key's rotation spread over the day (default) | 264 | 1.015 | 7.5 |

## `rotation.toml` in the simulator

Overlap without spread, one run each, at commit 971b816. The second has the `rotate` event removed.

| | Rotation | None |
|---|---|---|
| Lookups; failed; violations | 959,611; 0; 0 | 959,611; 0; 0 |
| p99; p99 of the worst 10 s | 821 ms; 831 ms | 822 ms; 836 ms |
| Store traffic of the worst 10 s over the usual | 2.14 | 1.05 |
| Publishes; failed; unconfirmed | 72,104; 0; 7,078 | 72,108; 0; 3,694 |
| Busiest floodfill | 138 KB/s | 87 KB/s |
| Bytes per lookup | 11,862 | 9,706 |

The random variation of the publish rate alone gives 1.05 at this size. The bound of 1.05 for the default spread is
therefore shown only by the counts above, which compare equal windows. The scenario republishes five times as often as the
default and has no uplink caps; its busiest floodfill would exceed 128 KB/s.

With R3 patched out, two runs of `AttackScenario` with a rotation had 13,709 and 13,755 violations and a p99 of 7.9 and 6.3 s,
against none and 1.0 and 0.9 s. Only one lookup failed, because that service republishes every 10 s.

## Why 39% of one run's publishes were unconfirmed

`rotation.toml` scaled to 100 floodfills had 689 of 1,775 publishes unconfirmed. We suspected confirmations that arrive after
their 3 s. The cause is placement: that seed makes 3 of the 33 seniors silent, and under XOR distance neighbors share whole
subtrees. From the plan alone, 20.3% of the key space cannot reach 3 of 4 witnesses or 6 of 8 seniors. Near a rotation a
publish needs two routing keys, and 1 - 0.797² is 36.5%.

| Floodfills | Key space without a write quorum, seed 3 | Mean of 200 seeds | 95th percentile | Maximum |
|---|---|---|---|---|
| 100, 6 silent | 20.3% | 2.4% | 12.5% | 31.3% |
| 400, 20 silent | 5.0% | 1.9% | 7.0% | 14.6% |

The full-size run without a rotation agrees: 5.1% unconfirmed. This is R6 working as intended, and nothing was changed. Those
publishes wait for two timeouts, which is why the publish p99 is 2.6 s.
