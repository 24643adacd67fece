# What random scenarios and a cold start found in the catch-up

About 1,700 random scenarios of the eight patterns for disks, removals and keys failed 8 times, for 7 causes.

| Seed | Cause | Change |
|---|---|---|
| 3497 | 142 stale answers; see the next section. | Restarted disks count only beside a ready replica. |
| 1418, 1770 | A floodfill that restarted during a majority's outage had no confirmed table, and so no peers (promise 3). | It reconciles by its unconfirmed table. Copying is safe in any table. |
| 1555 | A store at 91% had refused a record for its price, and repair stopped at 90% (promise 3). | Above 90% it takes a key whose listers make a save. Deleting the limit would let one hostile floodfill fill honest stores. |
| 2413 | The checker did not know that a failed publish signs again after a tie (R1). | Corrected. |
| 3635 | A first publish chased the price of a filling store from 11 to 18 bits, one bit ahead, until its timeout. | Open. |
| 3001 | A removed floodfill's own lookups failed 11 s after its return. | Open, not traced. |
| 3242 | No tunnel could be built after all 3 floodfills had lost their disks. | Open, not traced. |

## A rollback that no peer can prove

The 8 closest were restored 0.25 s after a save, and the 2 other replicas were paused. No one had learned a later write counter, so
this equals a restart with kept disks and 2 faulty seniors, in which promise 1 demanded an answer.

| Option | Result |
|---|---|
| Excuse the answer | It stays wrong. |
| Announce each new counter to a peer at once | Narrows the window, and fails when that peer is away. Not built. |
| Kept disks count only after a restart of the network | A power loss on half of the machines blocks keys that have one absent replica. Not built. |
| Otherwise they also need one ready replica (chosen) | The schedule gives no answer until the holders return. Availability is lost only if every running replica of a key restarts at once, another is missing, and a third of the floodfills keep running. |

The answer is still stale if the only ready replicas missed the save.

## Slow peers

On real one-core machines, floodfills were still catching up a minute after a power loss, while some hosts lagged by 0.6 to 1 s. A request
had 1.5 s for a query, a pull and the fragments, and one failure ended its session. Attempts now overlap, 1.5 s apart, and each waits 3 s.
One attempt of 3 s would have doubled the time until a returning peer is asked.

Retries widened a hole: a peer that lost its disk between a listing and its fetch replied "absent", and counted as copied. The reply now has its log ID.

`cold-start.toml` at a fifth of its size, with 4 of 20 hosts 2.6 times slower, one run each:

| | Before | After |
|---|---|---|
| Lookup queries that met a restart's gap | 18,709 | 12,190 |
| Of those, from 35 s after the restart | 4,628 | 832 |
| Failed lookups, of 63,600 | 17,342 | 15,966 |
| Failed lookups from 30 s after the restart | 1,114 | 995 |

So the catch-up was not the main cause there. The slow hosts' calls take up to 30 s, which no timeout bridges.

Wrong guesses: catch-up queries already had the highest priority, and processor load never refused them. Listings are rarely longer than
one page. An evaluation of the gaps takes 0.3 ms on average.

## Polls while the survivors are cut off

With reconciliation before the first poll, a restarted floodfill of `ExplorationRegressionTest` was ready after 10.4 s, against a limit of 10 s. That change only
moved the random draws. A poll that failed because the survivors were still cut off counted like one that timed out, so the next ones asked the seeds and
waited 3 s for the dead peers. Such a poll now leaves the timeout and the choice of peers as they are.

| 7 of 10 floodfills crash and 3 return; 53 outages of 13 to 26 s | Mean time until ready | Longest | Over 10 s |
|---|---|---|---|
| `33516af`, before that change | 7.1 s | 11.3 s | 2 |
| `644aa2d`, with it | 7.1 s | 10.4 s | 4 |
| **Such a poll is no timeout** | 5.5 s | 8.9 s | 0 |

## Repetition of sessions

A key that a session skipped stays in its gap. Sessions repeat with a backoff from 0.5 to 30 s, which a refused lookup shortens to 1 s.
Once a restart's gap has closed without a read of ready replicas, or after a restart of the network, there is no backoff for any peer until its first session succeeds, since it may show a rollback.
A peer to which the query gives a larger range than its own table does polls early.
The floodfill is not healthy while a gap is in its current range.
