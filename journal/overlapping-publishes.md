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

## What remains after a surge

About 1% of the `UPLINK_SURGE` seeds fail one or two calls that begin as the surge ends, nearly all with 2% loss and round trips of up to 400 ms per link.
A window of 4 then completes 3 attempts a second, and newer calls go first. 900 seeds from 500,000 and 520,000:

| Variant | `BUSY` lookups | Those that began after the surge | `BUSY` publishes | Failing seeds |
|---|---|---|---|---|
| **As shipped** | 11,679 | 17 | 1,228 | 3 |
| In a backlog of one window, the oldest call under 6 s goes first | 11,362 | 12 | 1,206 | 3 |
| The same under 4.5 s | 11,497 | 11 | 1,198 | 5 |
| In a backlog of two windows, under 5 s | 10,838 | 8 | 1,189 | 3 |
| Hedges after a loss are 1.2 s apart, not 0.4 s | 11,090 | 18 | 1,056 | 5 |
| The smallest window is 6 | 10,987 | 23 | 1,856 | 6 |

None lowers the number of failing seeds, so none justifies its constants.

## A rising price

In seed 240595 a small store filled up, and its price rose from 8 to 17 bits within one call. The doubled margin then needed 22 bits, which outlasted the
call. Giving the margin up after 1 s did not help. Reporting one bit above the price at once, and searching for the margin during that attempt, fixed the seed
(commit `e9bd4359`), but cost a fourth attempt in `BusyClientTest`. Waiting 200 ms first failed the seed again. The solver is unchanged.
