# Pacing, and a cold start of all routers

## Problem

After [the first round](processor-overload.md), saturated hosts recovered, but failed lookups well below their capacity. The
workload is again `redwater.toml` on 40 simulated one-core hosts, at 170 µs a datagram. For 35 s every datagram costs 2.3 or 3 times
as much. At 2.3 the lookups need about 85% of the processors, yet 6,130 of about 80,000 failed. Counting cells by frame type showed why:
over 40% of the requests were refused, and each refusal costs 6 datagrams. The refusals alone kept the hosts saturated.

## Options

Failed lookups at 2.3 times the cost, one seed.

| Option | Failed |
|---|---|
| Unchanged | 6,130 |
| 6 first queries instead of 7 | 5,581 |
| First and middle relays refuse only from 100 ms of lag | 6,575 |
| A lagging last relay marks its response, and the origin changes tunnels | 6,185 |
| Marks instead of early refusals, from the last relay or from all | 7,350 and 7,315 |
| No link acknowledgments from 5 ms of lag instead of 20, for 5 s instead of 2 | 4,307 |
| A rate limit per identity after a refusal, in place of the retry budget | 1,516 |
| The last two together | 266 |
| ... and marks | 156 |
| ... and refusals from 10 to 60 ms of lag instead of 20 to 120 | 18 |
| ... and forwarding relays from 40 ms (kept, with 50 ms) | 1 |

We had expected marks to win, as they do in TCP. But they only move load, and all hosts were full. A longer queue was worse in
every variant, because it causes receipts, probes and hedges.

One variant then failed 2,881 lookups where its neighbors failed 65. A replica's queue had passed the retransmit delay, so it got
twice its queries and answered all of them too late. Refusing lookups from 100 ms of lag took the worst of four seeds from 8,984
failures to 839, and 60 ms to 464. Sending `BUSY` for a quarter of them gave 1,854, and for 8% (kept, so that overload is not
mistaken for silence) 796 and 641.

The kept code with one part removed:

| Without | Failed at 2.3 | Failed at 3 |
|---|---|---|
| Any of it | 6,130 | 21,157 |
| Nothing | 0 | 6,120 |
| The rate limit, and no retry budget either | 22 | 50,230 |
| The busy state, in which acknowledgments, builds and retransmissions are omitted | 7,775 | 23,313 |
| The lower thresholds | 58 | 8,666 |
| Refusing queries, which this seed does not need | 0 | 6,163 |

## Cold start

All routers crash for 10 s. A cold JVM is modelled as 4 times the cost, decaying with a time constant of 20 s. Polls, censuses and
their retransmissions then kept the floodfills 3 s behind, and every timeout caused more of them.

| Option | Violations of promise 1 |
|---|---|
| With pacing | 17,187 |
| A lagging floodfill refuses all queries of plain routers | 11,628 |
| A busy router does not retransmit to several targets | 8,795 |
| Both (kept; it still retransmits once half have replied) | 6,255 |
| Both, and relays drop cells from 100 ms of lag | 6,636 |
| That, and a queue that limits each router to 6 direct queries a second | 12,542 |

Real machines showed what the model lacked: after a restart all services publish at once. Their pools started 7,000 builds a
second, of which over 90% were refused. With those publishes, and 3 times the cost decaying over 15 s:

| Option | Violations of promise 1 |
|---|---|
| Unchanged | 11,269 |
| No service builds for 3 s after a lag of 50 or 20 ms | 4,382 or 2,278 |
| A busy router's services share 4 builds, and gain one per 2 s or per success (kept) | 5,156 |

The second row would let records expire on a host that stays saturated.

## What the lower thresholds broke

An independent review found that a router with a small lag kept a service at one tunnel, which cannot ask its own first hop. In a
network of 4 routers that lag by 30 ms a quarter of the time, 915 of 1,000 runs failed to publish. It is 8 now that a second tunnel is
never optional, a withheld tunnel is offered if it alone reaches a replica, and light load is never refused. With 80 ms it is still 195.

The review also ran relays that refuse everything. With a tenth of them no lookup fails. With a quarter, and readers that step from 2 to
50 lookups a second, 1 of 15 seeds fails 461; it failed none before pacing. Bursts of 300 lookups went from 3,018 failures to none.

## Real machines

On 20 one-core machines the load rose to 1.6, 2.1 and 2.6 times 40 lookups a second each, for 30 s per step. One run per commit.

| Commit | Failed of 182,837 | p99 | p99 of the worst 10 s |
|---|---|---|---|
| `520dcbd` | 11 | 3,662 ms | 6,357 ms |
| `0fc4a12` | 0 | 1,157 ms | 1,663 ms |

At 3.5 times the load they are saturated, and 5,300 of 84,000 lookups failed.
