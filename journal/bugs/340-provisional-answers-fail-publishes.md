# Bug 340: after a restart of the network with one floodfill down, first publishes fail on slow paths

Found by a model tester, on unchanged router processes of 29f4b3d1. It is a regression of the provisional answers of [bug 22](22-restores-and-lost-copies.md).

**Promise.** Publishes succeed while under a third of each group are faulty (`docs/guarantees.md`, "Availability"). A first publish may time out only from a path delay of 4 s.

**Steps.** Kill all 5 floodfills, and start 4 of them with their disks. From 8 s after they are healthy, clients look up a service and publish new ones for 24 s.

| Round trip of the client's link | Call | Before the change | With it | With it, but only the fifth is killed |
|---|---|---|---|---|
| 0.4 s | Lookup, median | 0.42 s | 3.6 s | 0.42 s |
| 1.6 s | Lookup, median | 2.4 s | 9.3 s | 1.6 s |
| 1.6 s | First publishes that failed | 0 of 12 | 9 of 12 | 1 of 12 |

They are `UNAVAILABLE`, most with "the lookup of the service's current readers took the whole timeout". 1.6 s is also the round trip of a tunnel whose links have 400 ms each.

**Cause.** `LookupOperation.handleResponse` withholds a sufficient read until all 4 tunnels have responded. The 3 further attempts are sent one after another, and each waits for
a fan-out's timeout. That wait has no limit but the call's deadline, so the lookup before a first publish leaves no time for the store.

**Fix.** A lookup makes no further attempt for the missing replicas that would end after half of its timeout.

**Test.** `ProvisionalAnswerDelayTest`.

**Cost.** On slow paths a reader asks the missing replicas through fewer tunnels, or none, so the stale answers of bug 22's missing links remain possible there. On a path of 0.4 s, such lookups still take seconds.
