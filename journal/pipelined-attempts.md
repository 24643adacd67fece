# A weak read pipelines its attempts

## Problem

After a tenth of the routers crash, about 3% of the keys lack a confirmed read. On real machines, over half of the slowest 1% was further attempts after a
response without a quorum. The weakest read needs a response through each of 4 tunnels (R6), and each took a round trip and the last relay's timeout, in turn.

## Design

Once 3 seniors are silent, the remaining attempts leave together. Sending them together would change the rule if their responses counted on arrival: five seniors
need only a second tunnel, and a hostile last relay would have three chances to be that one, by responding first. So `AttemptPipeline` holds a response until its predecessor has
ended. `PipelineModelTest` enumerates the orders of arrival and the losses. A pipelined attempt has no completion rules and may fetch 4 attachments, because it cannot learn from its predecessors.
It needs slack and a token of the hedge budget, which it gets back if the attempt turns out to be needed.

Only an attempt that is overdue, or whose tunnel has stopped working, is passed. The first version also passed a tunnel that the pool withheld, which other tunnels' relays can cause.

## Method

The simulator, with a log of each slow lookup's attempts. `scenarios/crash.toml` has 400 floodfills and uniform keys, because relays know the dead ones among 200 too soon. The share of weak keys depends
on the seed: 0.4 to 8% of the results were unconfirmed. One run per cell.

## Each change

Tuned on seeds 1 to 3. The first two rows ran for 30 s and the others for 15 s, so compare only within those groups.

| Variant; the p99, and that of the worst 10 s, in ms | Seed 2: many dead witnesses | Seed 3: over 1% need the weakest read |
|---|---|---|
| Before | 1,916; 2,310 | 3,537; 3,621 |
| **Pipelined attempts** | 1,855; 2,097 | 2,080; 2,490 |
| The same for 15 s | 1,935; 2,015 | |
| **And a late first response starts the next request at once** | 1,833; 1,925 | |
| **And a retry does not await witnesses that were silent** | 1,737; 1,859 | 2,115; 2,293 |

Rejected, each against the variant without it:

| Option | p99 of the worst 10 s | Why not |
|---|---|---|
| The first request lists all seniors, so both groups can answer it | 74 and 222 ms less | Over 12 targets need the next cell size: 7 to 10% more bytes for every lookup, and no duplication on slow tunnels |
| A withdrawn first attempt is retried through two tunnels | 41 and 74 ms less; on two other seeds 24 more and 41 less | 0.2 to 0.6 more datagrams per lookup for a gain within the noise |
| After a loss, prefer tunnels whose probes have returned | 24 ms less; 24 more | No gain |
| The last relay gives up on late targets without a repetition, once it has asked all | 33 and 49 ms less | It still misses the target, and its cost without a crash was not measured |

## Result

Seeds that were not used for tuning, with the changes switched off and on in one build.

| Scenario | p99 | p99.9 | p99 of the worst 10 s | Failed |
|---|---|---|---|---|
| `crash.toml`, seed 11 | 1,471 to 1,452 | 2,555 to 2,322 | 1,671 to 1,622 | 0 |
| Seed 12 | 1,244 to 1,250 | 2,209 to 2,211 | 1,449 to 1,449 | 0 |
| Seed 13 | 1,569 to 1,475 | 2,934 to 2,396 | 1,761 to 1,646 | 0 |
| Seed 14 | 1,448 to 1,452 | 2,793 to 2,324 | 1,703 to 1,638 | 0 |
| 2,000 routers, 200 floodfills, Zipf keys | 1,132 to 1,125 | 2,010 to 1,977 | 1,318 to 1,318 | 0 |
| `virtual-machines.toml` on 80 hosts, which the crash saturates | 7,815 to 7,254 | 11,263 to 10,559 | 9,043 to 8,028 | 156 to 114 |
| `thin-uplinks.toml` | 1,748 to 1,696 | 2,641 to 2,293 | 2,007 to 1,835 | 0 |
| `unreliable-relays.toml` | Identical | | | 0 |
| `surge-small.toml` | | | | 64,013 to 60,697; publishes 162 to 202 |

The weakest read takes about 2.1 s instead of 3.5, which shows in the p99 only where over 1% of the lookups need it. **The target of 1.5 s in every 10 s is missed** on three of four seeds.
Two things stand in the way. A read of five seniors needs two tunnels, and the first response comes only after the last relay has given up on the dead replicas: about 1.0 and 0.6 s. And in the first seconds a
lookup may meet two dead tunnels, each of which takes about 0.6 s to notice. An origin that knew the dead floodfills could send both attempts at once.

**Wrong guess.** We took the weakest read for the usual case. In a typical seed it is rare, and the tail is reads that need two attempts.

## Keys without a quorum

Once 4 tunnels have responded and only silent replicas are missing, a lookup sends one more attempt, shortly before its deadline: 5 in all, where backoffs allowed about 8 (calculated). It still waits, because replicas may return.
Ending such lookups early by default would turn a short outage into failures, so a caller asks for that, and gets `UNAVAILABLE` with the record that this lookup has received. No cache is involved.

With 22% of 450 routers crashed, the lookups that failed after the removals were those of the regions that had no read before. Their successors answer `NOT_READY`, because they have no source (R7).
That fits the lasting 0.2 to 0.3% on real machines, which we did not trace there. These lookups keep their ordinary retries, since `NOT_READY` usually ends within seconds.

## Review

The early last known record was checked on a devnet in which 3 of 5 floodfills were killed, and the other 2 had missed an update, a withdrawal and the removal of a client.

| Caller | Result |
|---|---|
| An identity that had seen the update, the withdrawal or its own removal | `UNAVAILABLE` without a record, at the deadline |
| Another identity of the same router, at the same time | `UNAVAILABLE` with the older record, unconfirmed. For the removed client that is the version from before its removal. |
| A removed client, or one without a key, if the survivors have the new list; a missing key | `UNAVAILABLE` without a record, at the deadline |

On shared cores the Java API took 0.7 to 2.7 s in 9 of 10 calls, HTTP 0.8 to 2.8 s in 5, and the command 2.0 to 2.6 s in 4, against 9.3 s without the option. The tenth Java call, the first after the kill, took 6.8 s.

## What remains after a crash

`crash.toml` with seed 22 has a p99 of 1,745 ms in its worst 10 s, and of 1,300 to 1,450 ms after 20 s. Its slowest 1% take 1,883 ms: 671 for a further attempt after a response, 636 after silence, and 438 of links.
So dead tunnels and reads that need two tunnels are still equal parts, and halving either would gain only about 300 ms of that mean. We found no confined change beyond the four rejected above. The two rules that retry a withdrawn tunnel
[still earn](hedges.md#nine-further-removals) 49 and 144 ms of the worst 10 s.
