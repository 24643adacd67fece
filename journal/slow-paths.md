# A router behind a slow path

**Problem.** Behind an uplink that queued 2.5 s without loss, 6 of 14 publishes failed with "cannot reach most floodfills", and at
3.2 s the service lapsed. `SlowPathTest` showed more: from 2.5 s on, a new router never got a table. The old code fails 16 of its first 22 cases.
Polls, probes, pings, samples, pulls, builds and confirmations each had a fixed timeout of 0.5 to 5 s.

## Timeouts

| Option | Decision |
|---|---|
| Raise each timeout to 10 s | Not built. Every outage would be detected that much later, and the even splits need the seconds. |
| An estimator or a doubling timeout in each part | Not built. Each would pay several failures to learn the same fact, and a lookup must not teach the direct ones (R12). |
| One delay per router, from the replies to its direct queries, that every timeout adds | Chosen. It is 0 up to a round trip of 500 ms, so no timeout changes on usual paths. |

The estimate is a minimum, so slow or hostile floodfills cannot raise it while one other answers. It is ordered by the time of sending:
the last replies of one request are always its slowest, and would otherwise pass for the path. Replies count after their timeout,
because on a slow path there are no others.

Three more parts assumed a fast path. A floodfill forgot a query before its pull arrived, a relay dropped a tunnel before its first
acknowledgment, and a service built its tunnel within the publish.

**Failures on the way.** A service's pool that had been idle when the delay began built nothing, because it no longer counted as idle:
the record lapsed. With 1.2 s on every link, not only the uplink, all 14 publishes failed, and did not name the latency. The last
relay's timeout for a store shrank as the round trip grew, to fit the 3 s, and the service's tunnels were kept only by the path delay.

Simulated, 24 floodfills, 14 publishes and 14 lookups by a new router, one or two seeds each. All lookups were `FOUND`.

| Added delay | Healthy after | Publishes that fail |
|---|---|---|
| Uplink 2.5 s; 3.2 s | 16 s; 20 s | 0 |
| Uplink or downlink 8 s | 50 s | The first, naming the latency |
| Uplink 1.9 to 3.1 s, drawn per datagram | 15 s | 0 |
| Uplink 4.5 to 7.5 s, likewise | 36 s | The first |
| Every link 0.9 s; 1.2 s | 8 s; 10 s | 0 |
| Every link 1.5 s; 1.8 s | 13 s; 14 s | The first |
| Uplink 8.5 s | Never, by the threshold of the health check | Not measured |

The first publish of a service needs a build and a store, which do not fit. A spare tunnel for services that do not exist yet was not built.

## Confirmations

The 3 s of R4 protect against one sequence: X confirms, loses its disk, catches up from replicas that lack the version, and these
confirm later. The publisher would count X, which is ready without the version. X waits 3 s after its start, so that cannot fit into 3 s.

| Option | Decision |
|---|---|
| 10 s for both | As safe, but a restarted floodfill would answer 7 s later, and promise 1 has 10 s. |
| Bound the spread by the last relay's timeout | Weaker. A hostile last relay can hold some queries back, and the publisher cannot tell. |
| Bound it by the replicas' clocks | They may differ by the maximum skew, which is more than 3 s. |
| A second round of confirmations | Does not fit above 4.5 s. |
| Each confirmation says whether its replica has served a catch-up, or started, in the last 10 s | Chosen. A quorum of confirmations that deny it counts for 10 s. |

X's catch-up is a read (R6), so it includes a replica Y of the save. If Y confirmed before that, X has copied the version. Otherwise the
catch-up lies between X's confirmation and Y's, which are at most 10 s apart, and Y says so. The two kinds of quorum are counted
separately: an old confirmation of X and a prompt one of Y must not add up. The rules for table changes do not depend on the 3 s, because the
publisher checks its tables when it counts, and a removal takes 30 s of silence.

`ReplicationModel` now lets X catch up while its acknowledgment is outstanding, and marks the replicas that it read. No scenario has a stale
read. Without the rule the search finds the sequence above in 4 steps.

**Cost.** One byte per confirmation. Behind a slow path, publishes time out for 10 to 20 s after a neighbor of the key's replicas restarts. A
hostile floodfill that keeps asking for catch-ups can prolong that. Publishers with prompt confirmations are not affected.

## Replaced test

`IsolationTest.plainRouterBacksOffWhileMostRepliesAreTooLate` expected 1 to 10 queries a second at a delay of 1.7 to 3.5 s, where polls
used to fail. It keeps those limits at 12.7 to 14.5 s, where they still do. At the old delay, a new test expects a working router and 10 to 20 queries a minute.

## The estimate, and the behavior at each delay

The **path delay** is the shortest round trip of a router's latest direct queries, if that exceeds 500 ms. Replies count for up to
30 s, also after their request has timed out. Any faster reply lowers the delay at once. It rises after 4 slower replies in a row,
which must arrive over 250 ms, so a pause does not raise it. It is forgotten after 45 s without a reply. Lookups do not affect it (R12).

Every direct request adds 9/8 of the delay to its timeout, at most 10 s, and twice if it has an attachment to pull or an upload.
Polls start earlier by as much, so the table stays `WRITABLE`.

| Path delay | Behavior |
|---|---|
| Up to about 8.5 s | Lookups and publishes work. A router that starts needs about 6 round trips until it is healthy. |
| From 1 s | A call that times out is `UNAVAILABLE` with "this router's network latency is too high" and the delay. |
| From about 2.5 s | A save needs replicas that have served no catch-up for 10 s ([directory](../docs/protocol/directory.md)). |
| From 8.5 s to 30 s | Status and health report the latency as a problem. |
| Over 30 s | The router cannot tell the delay from an outage. |

The other floodfills remove one whose round trips exceed their 2 s, because lookups cannot wait for it. It still works as a client.

## Tunnels on a slow path

Round-trip estimates exclude the router's [path delay](../docs/protocol/membership.md#path-delay), and every timeout of a build, link, probe or
attempt adds it. The last relay's timeout does not. A failed tunnel that answers within 6 s returns to its pool if fewer than two
others work, so a sudden delay need not cost a build.

If a build takes over 2.8 s on such a path, it may not fit into one call with a lookup and a store. A service's pool then keeps two tunnels
between publishes, for about a minute each. Its first publish on such a path can still time out, and says so.

## Bounds of the path delay

The **path delay** is the shortest round trip of a router's latest direct queries, if that exceeds 500 ms (`PathDelay`). Timeouts add it, and lookups do not affect it (R12).
Lookups and publishes work up to a delay of about 8.5 s. Beyond that, health reports the latency, and over 30 s the router cannot tell it from an outage.
The other floodfills remove one whose round trips exceed 2 s, because lookups cannot wait for it. It still works as a client.
