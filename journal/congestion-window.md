# A lookup waits instead of failing

## Problem

The origin refused a lookup within a second whenever it guessed that the network was overloaded. Each wrong guess broke promise 1, so
the guess grew into classifiers (`ConcurrencyLimit`, `RefusalHistory`, a surge test of 10 calls in 2 s) that were tuned on CI's seeds.
About 2% of unseen surge seeds failed. One client's burst of 2,000 lookups on an idle network got 0 to 181 records. The budget of retries had
a burst of 38 attempts per identity, so with 20,000 identities it never engaged, and 1,000 machines collapsed.

Figures are from the simulator, one run each, unless stated.

## Design

Waiting at the origin costs the network nothing, so an error of the window costs latency and no result. It started from a prototype
with two windows, fractional sizes that pace, and a floor for an identity's latest 8 calls. What changed:

| Prototype | Now | Why |
|---|---|---|
| A window below 1 paces, but the latest 8 calls may have 2 attempts | A minimum of 4; a refused attempt keeps its permit during its backoff | A lasting backlog serves the newest calls, which always had the floor, so pacing never applied. Holding the permit slows an identity in proportion to its refusals, without an estimate of the round trip. |
| The router's window always applies | Only until 4 s after pressure | Permits that wait for one identity's tunnels would block all others, and 256 services would need 5 round trips of slow start. |
| A call that joins a waiting lookup restarts it | The ticket keeps both its oldest and its newest call | In first-in order the hottest key went to the back with each call. |
| The router's lanes go by age | By their permits in use | One identity's backlog must not delay another. |

## Options

| Option | Result |
|---|---|
| Minimum of 3 | `thousand-hosts.toml` at 260 µs failed 5 lookups; the one that we traced began on a saturated host. An identity at the planned 2 lookups a second needs 3 permits at a round trip of 1.5 s, so we took 4. It was not measured alone. |
| Newest first after a wait of 2.5 s | Median success of 2,195 ms at 8 times the load in `ProcessorOverloadTest` |
| **Also with a backlog of 4 round trips** | 1,180 to 1,300 ms. With 2 round trips 1,147 ms, and with a wait of 1 s 1,155 ms. The rest is the backlog that drains after the surge. |

A [burst on real processes](lookup-bursts.md) failed because one decrease of 1%, at a lag of 4 ms in a cold JVM, ended slow start for 4 s. That time is now
proportional to the decrease. An initial window of 32 would save another second, but took the goodput of `ProcessorOverloadTest` to 87% of its peak, and
one of 16 its median to 1,769 ms.

### One hot key beside others

In `LookupOverloadTest` 60 identities ask for one key at 3 times its replicas' capacity, and for other keys at a light rate. Alone, those have
a p90 of 564 ms.

| Option | The other keys |
|---|---|
| Only waiting calls share an operation | 3 of 366 `BUSY`: the hot key's operations hold all permits |
| A key's next calls wait up to 1 s while its identity is congested | p90 1,828 ms |
| They wait up to 4 s or 9 s while replicas refuse the key's latest operation | p90 2,618 ms; 2,796 ms with a minimum window of 8 |
| **At most 2 prompt operations per key, and an answer also ends the earlier calls** | p99 748 ms; 732 ms with 1, and 768 ms with a wait of 2 s |

**Wrong guess.** We tied the limit to a sign of congestion twice. Overloaded replicas omit most refusals, and six operations start before
the first is refused. The unconditional limit is simpler, and costs an identity nothing below about 4 calls a second for one key. We also
deleted the retention of records for concurrent lookups, and restored it after seed 1878: a lookup whose answers predate an earlier
lookup's result then needs a retry, which an overload can deny it.

## What the surge seeds showed

Of 850 surge seeds from 20,001 on, 4 failed.

| Seeds | Cause | Fix |
|---|---|---|
| 22814 | A retry asked for 4 copies of a 4 KB record, which relays with 32 KB/s dropped, 9 times in a row. | One copy until one has failed. |
| 22102, 26614 | Relays refused a store twice, and its last response lacked the closest group. It was reported as held by the seniors, which ends the publisher's retries. | After a refusal of its own attempts the result is `BUSY`, which the checker excuses only under measured overload. |
| 24182 | A lookup failed 5 s after a surge, behind its backlog. | None. A backlog takes up to 9.3 s to drain, and the checker now allows 10 s. |

## Size

`OperationQueue`, `ConcurrencyLimit`, `RefusalHistory`, `QueryRateEstimator`, the publish limit and the identity's redundancy budget are gone.

## Growth of the windows, and order of the queue

An operation waits on its own router, where that costs the network nothing, and only its deadline ends it (O3). Each attempt takes a
permit from two congestion windows, until its response arrives or is overdue.

| Window | Shrinks | Applies |
|---|---|---|
| The identity's | On a relay's refusal, or a missed quorum with a replica's refusal: by 8 permits for a round trip's first, and by 1 for each further one, up to 30% | Always. It starts at 8. |
| The router's | With the router's own pressure, once per round trip | Until 4 s after the pressure |

A window that is in use grows by half a permit per round trip, or a sixteenth if that is more, and doubles per round trip from 4 s after a refusal or the pressure of a lasting queue, or sooner after a slight decrease.
While the identity's backlog exceeds 10 windows, it quadruples instead of doubling. Beyond a burst of 16, an identity's permits are spread at 1.25 windows per round trip. A window never falls
below 4, so faked refusals cannot stall an identity. A refused attempt keeps its permit during its backoff. Timeouts change no window.

Publishes that prevent a lapse go first. Identities then share the router's window equally. Within an identity, attempts that follow
progress precede the others, which go oldest first, or newest first in a backlog that is long or old.

An identity's calls for one key share operations, always one that starts after the call (R10). Calls that wait together start one, and
its answer also ends the earlier calls. While a key has two operations in progress, its next calls wait for up to 1 s.
If their operation times out without a last known record, a second one uses the time that the later of them have left. An identity with
4,096 calls in progress gets `BUSY` at once.

## Rules of the origin's windows

An operation waits on its own router, where that costs the network nothing, and only its deadline ends it (O3). Each attempt takes a permit from two congestion windows
(`AttemptQueue`). The identity's window follows only the refusals that this identity gets (R12), and the router's follows its own pressure. Timeouts change neither, and a window
never falls below 4, so faked refusals cannot stall an identity. Publishes that prevent a lapse go first.

An identity's calls for one key share operations, always one that starts after the call (R10, `SharedLookups`). A call beyond the identity's limit, 4,096 by default (`ClientLimits`), gets `BUSY` at once.
