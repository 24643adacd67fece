# Repairing loss with half the acknowledgments

**Problem.** Link acknowledgments were 6.3 of a lookup's datagrams, and a fifth of an idle router's. Without repair on each link, 0.5%
loss hits 3% of lookups and decides the p99.

**Method.** Simulator. `peak.toml` at a quarter of its size for 30 s, with a floor of 675 ms. Seed 1, and seed 2 after a slash.
Differences under 10 ms mean little. The variants are in the commit "Add switches for the variants of link repair".

| Variant | p99, ms | p99.9 | `LINK_ACK` per lookup | All datagrams |
|---|---|---|---|---|
| Before | 718 | 906 | 6.3 | 29.4 |
| No acknowledgments; only gaps are repaired | 1,096 | 1,357 | 0.1 | 23.7 |
| Both directions | / 726 | / 894 | / 6.0 | / 28.3 |
| Forward cells only (earlier exchange, where "before" was 743) | 902 | 1,288 | 3.1 | |
| Forward cells; a link reports an overdue response twice | 736 / 737 | 913 / 1,001 | 3.4 | 26.3 / 25.8 |
| Three reports at shorter intervals | 729 / 735 | 905 / 937 | 3.3 | 26.2 / 25.7 |
| **That, and an acknowledgment delay of 3 ms instead of 10** | 719 / 723 | 886 / 947 | 3.4 | 26.2 / 25.7 |

Reporting after 1 deviation instead of 2 cost 0.5 datagrams and gained nothing. With 200 routers on two saturated cores, links send
0.07 acknowledgments per success.

**Adapting to loss.** A link stops asking once it, or its router, has received about 1,000 cells without a loss. Fewer would mistake
0.5% for none. So a router with little traffic takes minutes: a lossless run still had 2.0 per lookup after 60 to 90 s, where
`TunnelDeliveryTest` shows the final 0.

**Wrong guess: heavy loss needs both directions.** At 2% (`unreliable-relays.toml`) that first took the p99 from 1,340 to 1,241 ms,
and was built. With three reports the p99 is 1,201 ms either way, at 5.5 acknowledgments instead of 8.5, so it was removed.

## Stall notices

A relay whose next hop misses two acknowledgments tells the origin, which withdraws the tunnel, so that the client hedges at once.
When 10% of the relays crash, the p99 of the worst 10 s is 1,105 / 1,228 ms with notices and 1,302 / 1,662 ms without.

When 10% of all routers crash it was 2,359 ms before and 2,342 after, and stayed there long after the tunnels were replaced. The cause
is in the client: 1.8% of lookups lack a confirmed quorum, and the hedge waited for the same silent replicas as the first attempt.

| Hedge while the first tunnel works; each row was a patch to the client | p99 of the worst 10 s | p99.9 |
|---|---|---|
| The same request | 2,342 | 2,953 |
| The seniors, until 5 reply | 1,630 | 2,537 |
| All replicas, until 5 seniors reply | 1,449 | 2,420 |
| That, and retries await only the seniors | 1,433 | 2,160 |
| That, and a fan-out timeout of 600 ms instead of 800 | 1,409 | 1,943 |

## Harsh links

| p99 of the worst 10 s over the floor; datagrams per lookup | `unreliable-relays.toml` | `thin-uplinks.toml` |
|---|---|---|
| Before | 2.1; 47.1 | 2.7; 56.2 |
| After, with a hedge that repeats the request | 2.2; 39.5 | 2.7; 49.2 |
| With the hedge that awaits 5 seniors | 2.3; 40.3 | 3.1; 52.4 |
| With a hedge that awaits both groups (a patch; for 500 ms on thin uplinks) | 2.0; 40.0 | 2.7; 51.1 |

Awaiting the seniors alone was a wrong guess for responses that are lost rather than slow, since it needs a third round trip. With the
crash, the client as built reached 1,392 ms, and that patch 1,368. The targets of 1,300 ms, and of 2.5 on thin uplinks, are missed.

Other packages changed between those runs. On thin uplinks a record of 4 KB takes 125 ms per hop, which the floor leaves out: without any
loss the ratio is 2.15. Each alone, from 1,835 ms: adding the router's own uplink queue to the link timeout gave 1,736 and was kept;
withholding a congested tunnel for 60 s gave 1,818; no stall notices 1,892. Repairing without slack gained nothing (1,810 against 1,818).

## Idle routers and publishes

`redwater.toml` without lookups, at 1,600 routers, and at 2,400 for the last column. Datagrams a second per router:

| | Before | Spare tunnels probed every 66 s, and idle probes unacknowledged | And pings every 15 s from 300 floodfills |
|---|---|---|---|
| Cells and acknowledgments | 2.27 | 1.00 | 0.97 |
| Pings and replies | 0.94 | 0.94 | 0.30 |
| All | 5.13 | 3.86 | 3.31 |

The target of 3 is missed. Publishes are about 1.1 of the rest, and polls 0.8. Probing the preferred tunnel as rarely as the spares would
save 0.2, but triple the share of first lookups that meet a dead tunnel (both calculated). With 700 routers, 300 floodfills and 42% cut off,
neither ping interval had a violation in 4 seeds, and 3,594 lookups failed outside the precondition against 3,577.

With 200 publishes a second among 400 routers, the tunnel's part of a publish fell from 30.6 datagrams to 25.0, and the whole to 58, both
with idle traffic (about 4). Stores get no receipt for 800 ms, and only forward cells are acknowledged. Omitting `LINK_CLOSE` would save 3
more, but keep each tunnel and its keys on three relays for 90 s instead of 3; it was not built.

## When a link repeats a cell

A cell is retransmitted at most once: when its requested acknowledgment is overdue, when a later cell is confirmed, or when a
`LINK_ACK` omits it after a round trip. A receiver sends a `LINK_ACK` unasked after a gap, and when a response is overdue by the
link's usual response time. After two timeouts in a row, a relay sends a stall notice, which each relay passes toward the origin.

A cell of high redundancy and at most 432 bytes is sent twice, 10 ms apart, in either direction. Any other forward cell requests an
acknowledgment. Both stop once the link or the router has received about 1,000 cells without a loss.
All of this is paid from the router's [redundancy budget](../docs/overload.md#rules). A router without slack only reports gaps, and
retransmits only the cells that a gap proves lost.

## Rules of retransmission

A cell is retransmitted at most once (`RetransmissionQueue`). A receiver sends a `LINK_ACK` unasked after a gap, and when a response is overdue. After two timeouts in a row,
a relay sends a stall notice, which each relay passes toward the origin. On a lossy link, a small cell of high redundancy is sent twice. The router's
[redundancy budget](../docs/overload.md#rules) pays for all of this.
