# Overlapping publishes, and the builds that they need

## Problem

In seed 222, a surge on thin uplinks, 13 publishes ended `BUSY` while 96% of the lookups succeeded. Traces of surges showed two general faults.

- A relay refused builds from a quarter of its pressure, and its admission holds a saturated share at a half. So it refused every build for
  as long as lookups saturated it, and a service builds its tunnel for each publish. That reverses the order of O2.
- Each of a service's overlapping publishes repeated its own store until the replicas showed it the later version.

## Builds

120 seeds of `UPLINK_SURGE` from 500,000, with about 243,000 lookups and 16,800 publishes:

| Variant | Refused builds | `BUSY` lookups | `BUSY` publishes | Failing seeds |
|---|---|---|---|---|
| Before | 28,352 | 1,703 | 1,159 | 1 |
| **Builds are admitted like stores** | 14,236 | 1,939 | 1,221 | 0 |
| Rebuilds back off further while tunnels refuse | 22,581 | 1,591 | 1,181 | 0 |
| Both | 10,951 | 1,850 | 1,136 | 0 |

We expected fewer failed publishes, and there are none fewer, at 14% more failed lookups. We chose it because it removes a threshold and the
starvation with it. Seed 222 passes with it, but not with a threshold of a half. The longer backoff delays the bypass of full first hops, and stays unbuilt.

## Stores

A save now ends the stores of earlier versions under the same routing key. The question is which stores still send attempts. With the newest
alone, a stream of publishes would give none a second attempt, which an unconfirmed save needs. We first let the oldest continue too, but in seed 236186
each store became the oldest too late to finish. Now a store omits an attempt only if a later one has sent it, or a first one if any later one exists.

240 seeds of both surge patterns from 500,000, with the builds as chosen:

| | `BUSY` lookups of 522,000 | `BUSY` publishes of 31,500 | Failing seeds |
|---|---|---|---|
| Before | 1,868 | 1,210 | 1 |
| The oldest and the newest send | 1,789 | 349 | 0 |
| **Stores that are not overtaken send** | 1,844 | 280 | 0 |
| That, and a backlog of one window is always served oldest first | 2,159 | 293 | 0 |
| Those, and no attempt in the last half round trip | 2,099 | 308 | 0 |

These scenarios raise the rate of few services. A surge of many different services gains nothing. The last two rows aimed at seed 235542, in which newer calls
starved a retry 7 s after a surge, and were dropped.
