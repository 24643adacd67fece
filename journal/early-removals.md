# Removals before the removal delay

## Problem

In some random scenarios, publishes failed long after the last fault. Floodfills that had been silent for well under 60 s were removed by some or all others.
A floodfill whose entry is disputed refuses stores for 75 s. R8 also assumes the full delay, although no seed gave a wrong answer.

| Seed | Cause | Change |
|---|---|---|
| 4434347 | Floodfills that had restarted an hour behind gossiped removal times of their own clocks. The earliest time wins, so all removed a member after 30 s. | Gossip carries its sender's time, and the removal times of a sender that is behind are ignored. |
| 2004688 | The probe interval was 1 s per suspect, cleared ones included. After a partition it reached 28 s, and hid a return of 23 s. | Cleared suspects do not count. |
| 3420911 | Probes at least 10 s apart hid a return of 5.6 s. | The interval is 4 s, or 0.2 s per suspect. The limit of 100 probes a second from all floodfills stays. |

Each change has a directed test that fails without it. The scenario of 3420911, with 200 other seeds for its identities and links, failed 7 times before the last change and never after it.
Its cost is calculated only: with 125 of 2,500 floodfills silent, each other one sends 5 probes a second instead of 3 until their removal.

| Other option | Result |
|---|---|
| Probe all suspects when one replies | Not built: under churn it would exceed the limit on probes. |
| An interval of 3 s | A further probe falls between the final one and the slot, which changes when a return prevents a removal. Two tests of that time failed. |

The new timing made a test of R8 fail: one of 33 floodfills needed 26 s to find half of 100 silent, and kept its table 0.3 s too long. A floodfill that is cut off now revokes the polls
of 30 s before that moment instead of 25 s, which is the most that promise 1 allows. The detection time is random, so this bound is not proven.

## A removal just after a partition

In 2030634 a partition healed, its isolated readers polled, and within a second their side's 6 erased floodfills were removed. Those never became ready in the old table, which
the readers kept for 21 s. A router now polls again 4.5 to 10 s after an isolation. One that was not isolated can still keep such a table for 25 s.

## Result

With all changes but the 30 s, 1 of about 9,800 unseen seeds from 4,905,000 on failed: 4969796. They had the patterns for lost disks, rollbacks, retired keys, removals, splits, mass outages,
membership changes, small networks and stores, and combined faults. Later, 3 of 2,100 retired-key seeds from 4,520,000 on each failed one call. [These causes are open](remaining-failed-calls.md#open-causes).
