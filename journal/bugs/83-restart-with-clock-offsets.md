# Bug 83: restarted, healthy floodfills drop queries if clocks differ within the skew

**Found by** a model tester, on router processes at 0f8ccf8b.

**Promise.** A saved record is found within 10 s while clocks are within the skew, and a replica counts as faulty for only 5 s after a
crash ([promise 1](../../docs/guarantees.md#promise-1-a-saved-record-is-found)).

**Steps.**

1. Start 8 floodfills and 8 relays with the default skew of 60 s. With libfaketime, 4 floodfills are 25 s ahead and 4 are 25 s behind. No
   clock ever steps.
2. Publish a service every 3 s, and look it up every second on each relay. No call fails.
3. Kill all floodfills and start them with their disks. Wait until `/health` reports no problem but the clock's offset, and 5 s more.
4. Count the calls that begin after that and fail. Repeat from step 3.

| Offsets | Restarts with such a failure | `UNAVAILABLE`, "too few replicas answered" |
|---|---|---|
| 25 s ahead and behind | 1 of 4 | 2 lookups; the last ended 23 s after the catch-up |
| 14 s ahead and behind; `/health` is 200 | 1 of 4 | 1 publish, which ended 16 s after all were healthy; lookups took up to 8.5 s |

After each of these restarts, `netdb_queries_expired_total` was between 1 and 226 on every floodfill. Four rolling restarts with offsets
failed no call, but lookups took up to 5.7 s.

**Control.** The same schedule with equal clocks was not run. In another schedule with equal clocks and a skew of 10 s, 8 restarts of all 9
floodfills failed no call that began 5 s or more after they were healthy.

**Cause,** from reading and from that counter. `ReplayGuard.isTimely` silently drops a query that is older than the process. The origin
dates the query by its estimate of the floodfills' median clock, and the replica computes the age by its own. `ClockOffsetEstimator` takes
those from different samples, so they can differ by the whole spread of the clocks. A replica whose estimate is d seconds later than an
origin's drops that origin's new queries for d seconds after its start. Health does not account for that.

**Test.** `RestartWithClockOffsetsTest`, with both offsets. 100 seeds of each passed once.

**Fix.** A replica allows for the origin's estimate: it drops a query only if that is older than the process by more than the slowest eighth of its samples are behind its median, at most by the skew.
Each round's slowest peer is left out.
With equal clocks that is 0.

**Failed attempt.** The first version took that eighth from the samples of the median, and failed 1 of 25 seeds at 25 s. Those samples leave out unverified peers beyond half of the skew, and after
a joint restart all are unverified, while the readers' medians are from before it.

**Rejected without a trial.** Origins could date their queries by the latest plausible median. One liar could then choose a router's date in a poll, and recognize it in its tunnels' queries (R12).

**Cost.** Where clocks differ, or over an eighth of a restarted replica's sample lie, it may answer a query a second time that its previous process answered within that difference.
