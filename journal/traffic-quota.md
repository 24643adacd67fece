# The monthly traffic quota

## Problem

A rate limit does not fit a metered connection. The lowest, 16 KB/s, still allows 41 GB a month in one direction, and also slows the router's own calls.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What stops | Service to others, through the existing opt-out and a record without an endpoint | Dropping datagrams: a floodfill would look crashed, and calls would fail |
| Builds afterwards | Refused for 30 minutes, then ignored | Only refusals: overload replaces no first hop (O4), so origins would keep this one all month. Only silence: samples still hold the relay, and each build would time out. |
| Crashes | The stored count runs ahead by a reservation, renewed when half is used | A periodic write forgets traffic in every crash. A fixed reservation of 0.1% uses the quota up in 1,000 restarts, so it starts at 64 KB and grows with the run's traffic. |
| Clock steps | A period begins only by a verified clock. The last 7 periods keep their counts, and a step back takes the count along. | Keeping the highest period: one step to a far year would end all resets. |
| Resumption | A stored random delay of up to a day | The reset instant: all metered floodfills would announce themselves together |
| `floodfill = "auto"` | Volunteers only with 300 GB, about a month at the required 128 KB/s | Any quota: the floodfill would lose its age every month |

## Checks

`MonthlyQuotaTest` simulates a floodfill and a relay that reach their quotas: no call of theirs or of another router fails through the departure, both stay suspended after a crash, and both return.
The suite `network-namespaces` exhausts a real relay's quota. In one run of 5 real floodfills, a SIGKILL moved the count from 188,266 to 266,377 bytes, the exhausted one left the table after 72 s, and none of 48 calls failed meanwhile.
Nothing measures many floodfills that leave within minutes, which the limits on [joint opt-outs](bugs/24-joint-opt-outs.md) govern.

## Limits

Datagrams that the kernel drops, or that exceed the protocol's size, are not counted. Anyone can use up a quota by sending to the router.
