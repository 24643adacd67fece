# 20,000 routers join at once

On [real machines](real-machines.md#the-full-size-run), 20,000 routers without a table saturated the 16 seeds. The simulator
reproduces that with 2,500 floodfills, one `join` event of 20,000 relays, and `--host-count 1000 --datagram-cost-us 200`.
Every figure is from one run; none of the changes has run on real machines.

There were two causes. A router fetched all 55 pages from the seeds, about 420 datagrams with its poll. And a router whose
poll failed repeated it, took censuses and surveyed the floodfills, all of which it knew only as the same 16: 20 to 55
datagrams a second. The seeds did nothing but drop them.

| Version | Joined | Heartbeats that seeds answer |
|---|---|---|
| Before | None in 55 s | not measured |
| Only pages from other floodfills | None in 60 s | None |
| Only the throttle, by timer lag | 97 in 60 s | 81 to 100% from 5 s on |
| Both, with backoffs of at most 16 s | All in 55 s | Some seeds were still gossiped as silent after 60 s |
| Both, with backoffs of 32 s (89f5b06) | All in 55 s | 65% from 5 s, all from 15 s on |
| Both, with overload reported by the rate of polls (chosen) | 46% in 32 s, all in 80 s | 88% from 5 s, all from 10 s on |

Timer lag admits routers faster, but every process lags while it starts, so a small network's routers could have waited
40 s for no reason. A rate also leaves the seeds capacity for their other work.

With uplinks of 128 KB/s instead of a processor limit, a limit on polls alone fell from 229 joins a second to 36, because
refused manifests are requested from each voter in turn. Counting those requests too holds 216 to 287 a second, and 19,974 routers
joined within 105 s.

When the floodfills have no table either, they cannot serve pages at first. With the version that used timer lag, under 1,000
routers joined in the first 40 s, and all within 100 s.

## What it costs

- The first page comes before the others. In `benchmark-join` the slowest of 100 first answers takes 3.1 s instead of 2.6 s.
- The crowd's first polls still silence the seeds for about 5 s. Only a delay of every start could prevent that.
- A router's lookups fail while it waits, which violates promise 1: 23 of the run's 89 lookups failed.
