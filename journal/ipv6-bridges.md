# Routers without IPv4

## Problem

A host with only IPv6 could not join an IPv4 network. First hops are the easy half. A router also polls random floodfills, verifies its clock, samples relays and
publishes its own record directly, and most floodfills have only IPv4.

## Options

| Option | Why not |
|---|---|
| Ask only dual-stack floodfills | If a tenth of the honest ones are, an attacker with 5% of the table has a third of these voters. The own record needs all of its replicas anyway. |
| Send everything through tunnels | A tunnel needs a table, a sample and a verified time first. |
| Send everything through a translating floodfill, tunnels too | It would see the origin's address and be a target of its queries (R11). |
| Two contacts per router | One operator would count in two prefixes, and rosters would change their format. |
| **Bridges for direct exchanges, and dual-stack first hops** | Chosen. Membership, quorums and stored formats are unchanged, since the IPv6 endpoint is an extension field. |

## What the design had to avoid

- Datagrams may be full, so a wrapper would need fragments. Only a query names its target; all other datagrams are matched by `query_id`, as in a NAT.
- A client that chose the ID toward the floodfill could claim the bridge's own replies, and one that learned the floodfill's token could aim attachments at the bridge. The bridge rewrites both.
- A bridged query has a floodfill's source address, which gives priority, and is what an announcement is attributed to. So the bridge marks it.
- Detecting the IPv6 address would publish a further address of the operator, usually behind a firewall that no test covers. It is a setting.
- The host's routes do not show whether IPv4 works, so silence decides.

## Measurements

In the simulator, with 16 floodfills, a lookup that is called at the start took 4.6 to 4.8 s in three runs, because the first poll had to time out. Restarting the poll at the first token made it 2.5 s (one run).

With 90 floodfills, 150 relays and 1% loss, 30% of the routers stated an IPv6 endpoint, and a fifth of those a dead one. Ten IPv4 and ten IPv6 clients each looked up every 2 s and published
every 20 s, for 8 minutes; a quarter of the bridges crashed halfway. None of the 10,400 calls of seeds 11 and 12 failed.

| Lookups, ms, seeds 11 and 12 | IPv4 | IPv6 only |
|---|---|---|
| At the start, median | 1,499; 1,411 | 2,824; 3,108 |
| Afterwards, p99 | 729; 647 | 664; 731 |
| After the crash, p99 | 705; 647 | 716; 697 |

A real router that lost IPv4 while running failed one lookup, and succeeded after 11 s (one run).

## A wrong assumption

Keeping the IPv4 contact seemed to leave the diversity of first hops as it was. But the selection prefers a plain relay to a distinct prefix, which is harmless in a sample of 36,
and not among its few dual-stack relays: `PrefixDiversityTest` found both first hops in one prefix. Without IPv4 the prefix now comes first.

## An independent check

The forwarding has no model. Reading found no way to amplify, to reach a non-member or to pass for the bridge, and tests now state each: `BridgeServerTest` rewrites 50,000 mutated datagrams,
none of which grows, and lets other addresses try a session. `HostileMembershipTest` sends a bridged announcement. The refusal of a bridged report of a lost roster shares that check, and has no test of its own.

## Policy of bridges and their clients

A BRIDGE_QUERY with a valid token and a target in the table opens a session for 15 s and 48 datagrams; a bridge opens 500 a second, within its share for relaying.
The query's further datagrams travel unwrapped, in both directions. The bridge replaces the `query_id` with a random one, XORs the target's token with a secret mask, and sets flag 32 of a QUERY.

A target gives such a query no floodfill's priority. It serves the types that may come through a tunnel, DOCUMENT, and MEMBERSHIP except announcements and reports of a lost roster.

### The IPv6 router

A router that is no floodfill or candidate looks for bridges if IPv4 gives no reply for 1 s after its start, or later for 10 s and 8 queries. It then copies one query
to IPv4 every 10 s, and returns there at the first reply.

It keeps 4 random bridges in distinct prefixes for 5 minutes each, from its table or else from the seeds with an IPv6 address. It replaces one that leaves 3 queries unanswered for 1.5 s.
It still draws voters and sources from all floodfills, and authenticates each reply.

First hops are the dual-stack relays of its sample, in distinct prefixes, or else dual-stack floodfills. It stores their IPv6 endpoints. The later relays are drawn as usual.

- A first hop can tell that a tunnel from an IPv6 address starts there.
- No one tests a stated IPv6 endpoint. A filtered one is replaced like a dead first hop or bridge.
- Calls can fail for 10 s or more after a running router loses IPv4.
- A bridged router gets no [pushes](../docs/protocol/attestation.md#sudden-crowds), so it learns of hot keys from polls and answers.
- A router without IPv6 cannot use an IPv6 network.
