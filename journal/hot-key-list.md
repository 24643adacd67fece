# Every router knows the hot keys

## Problem

A replica referred a key only above 2,000 lookups a second until it had been saturated once, and each client learned of it from those
saturated replicas. With 20,000 clients and 1,900 lookups a second, the direct load decays with a time constant of 10 s, and of 31 s with 60,000.
Commit 153d6e8 failed 28,466 lookups of `thousand-hosts.toml`.

Figures are from that scenario in the simulator, one run each, ramp included. Each row has the [window](congestion-window.md).

## Steps

| Variant | µs a datagram | Failed lookups | Datagrams per success |
|---|---|---|---|
| Keys are hot from 150 a second | 260 | 5,600 in 30 s, and lasting; stopped there | |
| And polls carry a list | 260 | 5 | 26.2 |
| The same | 290 | About 3,800, and lasting | 27.1 |
| And [bounded probes of suspects](#probes-of-a-saturated-floodfill), and a minimum window of 4 | 290 | 480, most on one host, for 35 s | |
| And a replica's processor delay lengthens its attestation interval | 290 | 230, for 20 s | 26.8 |
| And hot from 250 a second, 125 lookups per proxy, no margin on the listed count, fewer hedges | 290 | 23 on one host, for 5 s | 25.6 |

**Wrong guess.** We took a lower threshold for the safer one. At 150 a second, 12 keys were hot and a batch held 2 lookups, so each replica signed 195
attestations a second, more than the direct queries that they replaced.

## The cost of the threshold

The p99 of `peak.toml` is 755 ms, against 729 ms in 0.1.0 and 731 ms with the counting quorums alone. Its top key is now hot, and a proxied lookup takes one more round trip. With a
threshold of 2,000 a second, nothing is proxied and the p99 is 738 ms (one run each). We attribute the rest to the missing [hedges](hedges.md), without a measurement. The threshold stays, because the
higher one overloads small machines.

## How the list spreads

| Option | Why not |
|---|---|
| Unsigned gossip | One liar fills the list. |
| Gossip that each floodfill verifies at the replicas; replicas that tell all floodfills | 1,250 to 2,500 more queries for a replica that is about to saturate |
| Signed notices, pulled with the heartbeats | About 10 s to spread, and a checksum and a message more |
| **Signed notices, pushed to 5 floodfills each** | Chosen: about a second, and 25,000 datagrams per notice. It misses 0.7% of the floodfills, which a vote tolerates. |

Polls then take up to 25 s. That sufficed for 20,000 routers, but 60,000 [collapsed in the ramp](hedges.md). A client that asks for the top key once
in 20 lookups has made 19 others meanwhile, so answers now name the newest hot keys. That is as fast for any number of clients, and costs no byte 30 s
after the last change. Polls remain for routers that have not asked at all.

A majority of 3 in 5 votes would let liars list a key for one router and recognize its lookups, in 5.8% of the polls with 20% hostile floodfills. With 4
it is 0.7% (both calculated).

## A sudden crowd

45% of all lookups, 18,000 a second, go to an unknown key at once.

| Fallback to the replicas as proxies | Fallbacks in the worst 5 s | Failed lookups | Last failure began after |
|---|---|---|---|
| Every second attempt from 4 s on | 51,835 | 90,000 | 24 s, when the crowd ended |
| **Once per identity and 30 s, unless it succeeds** | 18,607 | 12,700 | 9 s |

## A stalling proxy

With 4 to 8 proxies per key, one that announces an answer and never sends it decided the p99. A client already asked two, but the last relay pulled only
the first to reply. It now pulls both and responds with the first answer. On 2,000 routers with 4,000 lookups a second the p99 fell from 1,334 to 810 ms, and the
bytes per lookup from 6,297 to 6,234, since hedges fell too.

## Probes of a saturated floodfill

One failed heartbeat made all 2,500 floodfills probe a member, each failure asked 5 others to do so, and each probe was repeated. At 290 µs one host still had a queue
of seconds after the load had ended. Now a report spreads only once 5 indirect probes have failed too, and repeated probes are at most 100 a second in all.

The first version delayed every report by those 3 s, and `IsolationTest` failed: a cut-off floodfill must count half of the table silent within 25 s (R8). So a
floodfill whose own probes fail still acts on any report.

## A key just below the rate

On `22e01853`, `thousand-hosts.toml` with seed 11 fails lookups at 290 µs a datagram until its load ends. Of the report's 59 examples, 50 began on five hosts, each with a
replica of the eighth key. That key has about 238 lookups a second. Its congested replicas refer it, but list a key only above 250, so each client learns of it by itself.
Reverting the [changes to attempts](calls-after-a-surge.md) did not help. Failed lookups, ramp included, in one run each:

| A congested witness lists a key above | 290 µs, seed 11 | Seed 13 | Seeds 14 and 15 | A crash of a tenth | 60,000 routers, seed 11 |
|---|---|---|---|---|---|
| 250 a second, on `a6b0eaa7` | 0 | 372 | 0 | | |
| **250** | 5,361 | 440 | 0 | | 0, on `7ee167a4` |
| 125 | 6,695 | 9 | | 1 | 0 by second 115 of 141 |
| 62, which is whenever it refers (`4b3db08f`) | 0 | 251 | | 0 | 8,580 by second 105 |

The last row removes the failure and causes a worse one at the shipped cost, so we reverted it. We did not trace that one. Two other changes for barely hot keys
[failed on the same seed](lookup-tail.md#seed-11), so the load around that threshold is the next thing to examine.

## Spread and lifetime of a notice

A floodfill to which a valid notice is news lists the key for 150 s, and sends the notice to 5 random floodfills. It lists 32 keys, at
most 2 per signer; only a higher level displaces one. Its [votes](../docs/protocol/membership.md#polls) carry the list as one `u32` per key:
29 bits of the position, then the level. A router adopts the keys that at least 4 votes and three quarters of a poll have. An identity
starts its first lookup of a listed key at proxies. No lookup changes its router's list (R12).

A poll takes up to 25 s, so for 30 s after a key is listed or reaches a higher level, floodfills also append it to their
[answers](../docs/protocol/directory.md#replies-to-lookup-store-and-flood), at most 3 keys each. An identity adopts these by the same vote, from its next lookup of any key.

## Limits of the list

Floodfills gossip valid notices, and list a key for 150 s (`HotKeyRegistry`). A list has at most 32 keys, and 2 per signer. [Votes](../docs/protocol/membership.md#polls) carry it as one `u32` per key:
29 bits of the position, then the level. A router adopts the keys that at least 4 votes and three quarters of a poll have. An identity starts its first lookup of a listed key
at proxies. No lookup changes its router's list (R12).

A poll takes up to 25 s, so floodfills also append up to 3 newly listed keys to their [answers](../docs/protocol/directory.md#replies-to-lookup-store-and-flood). An identity adopts these by the same vote.
