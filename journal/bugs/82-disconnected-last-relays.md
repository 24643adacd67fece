# Bug 82: publishes fail while a few relays reach no floodfill (partly fixed)

**Found by** a model tester, on router processes at 0f8ccf8b.

**Promise.** A connected router's publishes succeed while under a third of each group are faulty
([availability](../../docs/guarantees.md#availability)). Here no floodfill is faulty.

**Steps.**

1. Start 10 floodfills and 12 public relays with the default lifetimes, and wait 20 s after all are healthy.
2. On one relay, publish each of 8 services every 4 s with `POST /v1/records`.
3. Choose 5 other relays that are not its first hops. Drop all datagrams between them and the floodfills, for 100 s.

| Run | Publishes `UNAVAILABLE`, "too few replicas answered" | Failed lookups |
|---|---|---|
| As above | 5 of 191 | 0 of 400 |
| 4 services, any 5 other relays, 45 s | 2 of 40 | 0 of 180 |
| The same with 10 relays | 8 of 33 | 0 of 164 |
| Control: the 5 relays reach no router at all | 0 of 200 | 0 of 400 |

**Cause.** Such a last relay returns an empty response, so its tunnel stays healthy, and `ManagedPool.demoteTunnel` only
changes the order. A `PoolKind.SERVICE` pool has at most 2 tunnels, which live for 9.6 to 14.4 s, longer than a call's 9.3 s. If both end at
such relays, every attempt of the call uses them. The relay neither refuses builds nor says that it is isolated.

A client's 4 tunnels live for 10 minutes, so by the same code its lookups fail for that long if all 4 end at such relays.

**Fix.** A key's replicas can cause an empty response too, and must not cause a rebuild (R12). So such a response only makes the origin ping 8 random floodfills
through the tunnel (`LastRelayCheck`). If none replies or refuses, the pool replaces the tunnel and avoids that last relay for 60 s.

| Option, not built | Why not |
|---|---|
| The relay refuses requests while it is isolated | It learns that only from its polls, and a hostile one would not say so. |
| More tunnels per service | A client's 4 can all end at such relays too. |
| Fail the tunnel at once | In a partition it may be the only one that works, so it stays in use until its replacement is ready. |

**Test.** `DisconnectedLastRelayTest`: the publishes, a client whose 4 last relays are all disconnected, and silent replicas that cause no rebuild. On real processes, the first run above saves 200 of 200 publishes.

**Cost.** `RELAY_PING` is accepted through tunnels. An empty response causes one further request with 8 queries, at most every 3 s per tunnel and within the pool's budget. While all floodfills
are silent, a pool that is in use rebuilds up to 8 tunnels, and then one per 10 s.

**What remains.** A last relay that reaches a few floodfills passes the check whenever the ping includes one. A hostile one can [answer pings and discard everything else](275-last-relay-forwards-only-pings.md).

`DisconnectedLastRelayTest.lookupSucceedsAlthoughAllTunnelsEndAtRelaysThatReachThreeFloodfills` is expected to fail.
