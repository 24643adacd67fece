# Ten thousand services on one router

## Problem

A router refused its 257th service, and a burst of 256 registrations behind links of 80 ms took 8.6 s of a call's 10. After a restart that outlasted the records, all services published at once.

## The limit

A first publish is a tunnel build, a claim and a store: three round trips, about 1.8 s on links of 20 to 200 ms. So 10,000 in 2 minutes need at least 150 at once. The host sends 2.7 KB in 4.7 datagrams for each,
which is 27 MB in all: 13 s at the default bandwidth, but 7 minutes through two first hops of 32 KB/s. The pace therefore has to be measured.

## Options

| Option | Result |
|---|---|
| Share tunnels between services | Saves one round trip of three, but the last relay would link the services (R12). Rejected: each publish keeps its own tunnel. |
| Only raise the constant | Not run: at 256 the burst already nears the timeout. |
| A fixed number at once | 150 is too few for slow links, and too many for slow first hops. Rejected on paper. |
| Let direct calls wait too | A call's permission to widen the readers would outlast its 10 s. Rejected: only batches, retries and overdue publishes wait, and renewals on schedule never do. |
| **A window of 32 to 384** | It grows by 1 for each result within 4 s, and falls by 4 for any other. The record that lapses first goes first. |

## What I had missed: the pacer

The simulator took 47 s for 10,000 at the first try. Real processes managed 16 to 20 a second, with idle cores: 82% of the time was the wait for a permit. The [pacer](deferred-publishes.md) defers first
publishes after one timer that is 7 ms late, and a host's own burst of builds makes one late. Its backoff then stayed at 3.2 s, and each release was the next burst.

| Change | Registration of 4,000 on 2 to 3 busy cores, one run each |
|---|---|
| None | 2,276 saved and 219 `BUSY` after about 2 minutes; stopped |
| Divide the delay by the number of waiting services | No gain, and stopped. The first to arrive after a release draws the delay, when none is waiting. |
| **Reset the backoff after 8 starts** | 56 s, none failed. Routers with a few services behave as before. |

## Memory

A histogram of a real host with 10,000 services shows 121 MB, or 10 KB each, in no dominant class. In the simulator a record of 4 KiB takes 24 KB, one with 127 clients 42 KB, and one with 400 options 73 KB.
12,000 of those would exhaust the default heap at every start, so `PublisherTable` rejects what exceeds half of it. Its estimate includes the JSON of a list of all services.

## Unlinkability

Each service keeps its own tunnels, schedule and stored save, so a restart within the records' life still moves nothing. The window is shared, but delays nothing until 32 operations run, and forgets its size
when the last one ends. [The threat model](../docs/threat-model.md#linking-a-service-to-its-host) states what a large host gives away: its number of services to its first hops, and its bursts to everyone.

## An independent check

One line of 12 MB, a list of 3 million empty objects, ended the router with an `OutOfMemoryError`: only the whole batch had a limit, and a line became one JSON tree. A line now has the limit of
a single request. Valid lines of 400 short options would have taken about 250 MB in 16 MiB (calculated), so a batch has at most 256,000 options and clients.

One run each, with default settings, on 3 cores that 9 to 11 routers shared, unless it is simulated:

| Case | Result |
|---|---|
| 2,000 services: public, private, standby, withdrawn | 9, 11, 9 and 11 s, none failed. The limit of 125 commits a second does not bind, since calls share commits. |
| The command is ended, or the router is killed or stopped, during a batch | Every service that was reported as `SAVED` is registered afterwards, and the exit code is not 0. |
| Records of 4 KiB up to the heap's limit, and a second batch of 15.7 MB | 3,989 fit, and the rest are `REJECTED`. A start with half the heap is unhealthy, and loses no registration. |
| 60 services through a stop and a kill | No version changed in the next 35 s. |
| Simulated: the primary of 5,000 private services dies | Its standby takes all over in under a minute. No publish failed, and 2,190 of 2,190 lookups found a record. |

## What remains

- Each connection with the token may send a batch of 16 MiB, and nothing limits their sum. A router without services parsed 8 at once.
- The services of a batch renew within a few minutes of each other for days, since each interval varies by only 17 s. The peak is at most 167 a second (calculated).
- A floodfill's store and the services each take their share of the whole heap, so a router that fills both can exhaust it.
- A failed withdrawal of a batch is not repeated, as for a single call: the key is erased by then.
- [Performance](../docs/performance.md) has the figures. On the devnet, the 18 other routers share the host's cores, and take most of their time.
