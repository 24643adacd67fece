# What a publish costs, and what a failing one may cost

## Problem

On [1,000 one-core machines](real-machines.md), where a datagram costs 130 to 350 µs, the first publishes saturated 7% of the
machines for good. So we counted datagrams by type, with a temporary counter in the simulator. The scenario was `hot-key.toml` with
600 routers, 100 floodfills, 4,000 services, 332 publishes and 1 lookup a second, and no uplink limit, crowd or surge.

| Per saved publish, including idle traffic | `43cc509` | `01bf099` | Change |
|---|---|---|---|
| `QUERY`, `REPLY` | 71.5 | 58.1 | One flood attempt instead of 4, which sent a silent replica 12 queries. Quicker floods also cause fewer retransmissions. |
| `UPLOAD_REQUEST` | 24.9 | 6.0 | 4 replicas ask the publisher instead of 13, and a record of up to 980 bytes travels in the `FLOOD`. |
| `UPLOAD` | 12.7 | 3.2 | The same inline record. |
| Builds and closes | 21.8 | 11.7 | The second tunnel is built only when the first is late: 1.07 builds instead of 1.99. |
| `CELL`, `LINK_ACK` | 30.0 | 23.7 | Fewer builds and receipts. |
| All datagrams | 162 | 104 | |
| Bytes | 32.1 KB | 27.6 KB | |
| Key agreements, calculated as 2 a query and 12 a build | 79 | 64 | |
| Latency p50, p99, p99.9 | 911, 2,279, 2,771 ms | 937, 2,519, 3,572 ms | A hedge waits for its tunnel. |

The changes were made together; the rows attribute them by datagram type. In `peak.toml`, simulated at `304f660`, the publish p99
is 1,748 ms.

## A failing publish

It asked every replica about once a second, and was repeated after at most 4 s. Each retry uploaded to all replicas, and each of
those that lacked the record flooded it: up to 156 further queries. The query now tells a replica whether to flood. Attempts and
repetitions back off exponentially; `PublishCostTest` bounds them at 5 attempts in the first publish and 33 in five later minutes.

- A publish that found no tunnel does not count as a failure, or a record would stay unsaved long after an outage.
- The backoff first also delayed attempts with a new proof of work. Under a flood of stores the price then outran the victim, and 1
  of its 6 publishes failed.
- A store that asks not to be flooded is charged like one that is. Otherwise an attacker could upload to one replica for free, and
  make twelve others fetch the record.

## Not built

| Option | Datagrams after the tunnel, calculated | Why not |
|---|---|---|
| Chosen | 56 | |
| The last relay uploads to all replicas at once | 52 | It sends 10 KB a publish, and thin relays are the first to fill. |
| The flood is one unacknowledged datagram, encrypted under the stamp | 44, and 24 fewer key agreements | A new datagram type, and a buffer for floods that overtake the publisher's query. |

## Write counters in batches

[Announcing the write counter](bugs/22-restores-and-lost-copies.md) costs each of 13.5 replicas two queries and two replies: 59 of the 120 datagrams of a renewal. Announcements were spaced by 2% of the
bandwidth, which is 6 ms by default, so none was ever shared. Now they are 250 ms apart after a burst of 4, and a batch's records wait for its commit. The rule itself is unchanged.

Simulated with 100 floodfills and 104 renewals a second, which is the rate per floodfill of a million services. One run each:

| | Before | Batches of 250 ms |
|---|---|---|
| Announcement queries per publish | 29.3 | 9.0 |
| Datagrams per publish, with the idle traffic | 136 | 92 |
| The same without it | 120 | 75 |
| Tunnel builds per publish, which rise with late responses | 1.03 | 1.19 |
| Latency p50; p99, ms | 930; 1,612 | 1,067; 1,635 |

**The target of 55 is missed, and at Redwater's 2 stores a second per floodfill batches gain almost nothing.** Without any announcement a renewal still takes about 60: 27 for the queries and replies, 12 for its tunnel, and the rest for cells and uploads.

A last relay now waits 250 ms longer before it repeats a store's query. With that wait for every repetition, the second repair of [bug 542](bugs/542-missed-store.md) no longer fitted into the fan-out, and its test failed. Only the first waits longer.

| Not built | Datagrams per renewal at a low rate, calculated | Why not |
|---|---|---|
| One observer, or no replies | 88 | One lost observer, or two, would leave a rollback unproven. |
| Announcing once a second, after the acknowledgment | 90 | Disks that lose their last second together, as after a false fsync, would go unnoticed. |
| Only 5 of the closest announce | 82 | A stale read needs only the loss of one proof then. |
| Replicas announce to each other, in query and reply | 74 | They are the ones that are restored together. |
| Replies carry the tokens. The last relay hands all to two observers of the key, which confirm them to the publisher. | 64 | It seems as strong, and is the next step. It changes the fan-out, the publisher's tally, and whom a restarted floodfill must ask. |

## Datagrams by kind

`publish-cost.toml` with seed 522, one run: the difference between 50 and 10 publishes a second, per added publish.

| Kind | Datagrams | What fewer would need |
|---|---|---|
| Stores and their replies | 27.7 | Fewer replicas, which breaks promise 3 |
| Write counters and their replies | 26.2 | One of the options above |
| Cells and their acknowledgments | 15.6 | Fewer hops, or no repair of cells |
| Builds and closes of 1.27 tunnels | 13.7 | A standing tunnel, or a later second one, which would save 3 and delay the hedge |
| Uploads and the rest | 2.8 | |
| Sum | 86.0 | |

**The target of 55 stays missed.** Without any write counter and any second tunnel, 57 remain.

## The slowest publishes

A temporary log had the times of each attempt of each renewal. The scenario was `peak.toml` with 800 routers, 6,000 services, a `republish_interval` of 150 s and 400 lookups a second, with seed 501: 3,508 publishes.
All of the slowest 1% were unconfirmed saves. Silent floodfills leave 2.2% of the keys without a confirmed save, and R6 then requires a response through a second tunnel.

| Step of such a publish | Typical ms |
|---|---|
| The first tunnel's build | 330 |
| Until the hedge: a round trip and 900 ms | 1,230 |
| The hedge's round trip | 330 |
| Its last relay's timeout, since the quorum never completes | 1,200, now 800 |

The hedge began before any response, so it allowed time for a flood like a first attempt. It now uploads to all replicas like any retry, unless its router lacks slack.

| Publishes: p50; p99, ms. One run each | Before | After |
|---|---|---|
| That scenario, which also showed the cause | 1,034; 3,125 | 1,027; 2,746 |
| `thin-uplinks.toml`, seed 511 | 1,722; 3,832 | 1,700; 4,088 |
| Seed 512 | 1,795; 5,665 | 1,812; 5,620 |

The unconfirmed saves and the datagrams are unchanged. **The target of 2 s stays missed** on every seed that leaves over 1% of the keys without a confirmed save. Such a key needs both attempts to start together, which takes 1.9 s (calculated).
A second tunnel for every publish would add 8 datagrams. Building it only after an unconfirmed save would not; that was not tried. Another 0.7% of the publishes took over 2 s, mostly after a late build.

## Failed publishes in a surge

[One pair of runs](side-effects-on-lookups.md#faults-and-overload) had suggested that a quarter to a third more fail. On full processors that was the variation between runs.

| Failed of about 2,130 publishes in `surge-small.toml` | Seed 312 | 401 | 402 | 403 | Mean |
|---|---|---|---|---|---|
| `604155f5` | 145 | 179 | 188 | 169 | 170 |
| `5ce5325f` | 193 | 140 | 210 | 177 | 180 |
| The same with batches of 6 ms, and no wait for them at the last relay | 147 | 240 | 145 | 165 | 174 |

**On full uplinks the regression is real, and open.** In `slow-uplink.toml` with seeds 531 and 532, `604155f5` failed 231 and 245 publishes, with the mode `drop`, and the code with the shorter hedge 364 and 383. Its violations were 123 and 99, and are now 7 and 57.
On seed 531, `5ce5325f` failed 343, and 261 without batching, which is therefore most of the cause (bug 1040).
