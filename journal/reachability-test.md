# Testing reachability with one socket and no reflection

## Problem

Routers behind NAT must not be offered as relays. A test needs an unsolicited datagram, and must not let anyone direct
datagrams at a third party (R13). The options were compared by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Compare the observed address with the socket's | Misses firewalls, and misjudges forwarded ports. |
| The asked floodfill dials back | The request has opened the NAT for that floodfill, so every router looks public. |
| It dials back from a second port | Needs a second socket, and passes NATs that filter by address alone. |
| Ask the dialer through a tunnel | The dialer cannot validate the endpoint, so anyone could aim it anywhere. |
| One floodfill validates the address and a second dials | Chosen. |

## What the choice still needed

The second floodfill is not enough. Membership polls, relay samples and the router's own record open mappings for
dozens of floodfills, and in a small network for all of them. The router therefore remembers its recent destinations in
two Bloom filters of 2 KiB, picks dialers outside them, and checks again when the dial-back arrives. With no such dialer
the result is "unknown", and the router stays a client: a missing relay costs less than one that fails every tunnel.

`PresenceTest` covers both cases against a modelled NAT, with 64 and with 4 floodfills. No real NAT has been tried.

## Small networks

With 4 to 50 floodfills no floodfill qualified as a dialer, so no volunteer became a relay. Dial-backs from relays alone
would not start: a new network has none. The forwarder therefore also selects among the routers that it has recently
tested. Their orders proved their addresses, and a firewalled router can still dial. Such dialers may have left, so the
forwarder now waits for the dialer's reply; before, a silent dialer or a refusal counted as evidence of a firewall.

## Schedule of the endpoint check

relay and candidate also sends ENDPOINT_CHECK to 3 replicas of its record: every 30 s until one gets an answer, and then every 10 minutes.
After 2 rounds in a row in which most got none, or 2 failed dial-backs, it is unhealthy.

## Rules of the test

An entry in the table replaces the dial-back. For a router that is configured as public, it decides only the health. A router adopts the **address** that most of 5
floodfills report, and tests it periodically through 3 pairs of floodfills (`ReachabilityMonitor`):

1. It sends DIAL_BACK_REQUEST to a forwarder, naming a dialer to which it has sent nothing for 5 minutes. If there is none, it names
   the forwarder, which selects another router. The upload proves the source address, which must be the order's (R13).
2. The forwarder sends DIAL_BACK_FORWARD. The dialer refuses unless that floodfill has sent it.
3. The dialer sends DIAL_BACK. The forwarder accepts only if the dialer has, so a silent dialer does not look like a firewall.

| Result within 4 s | Reachability |
|---|---|
| The nonce arrives from a source to which the router has not sent | public |
| It does not, although 2 forwarders accepted; or the floodfills report distinct endpoints | firewalled; a public router only after 2 such tests |
| Neither | unchanged; unknown at first and after an address change |

NAT mappings outlive a process. A router therefore stores its result, and for 5 minutes after a restart at the same endpoint no
dial-back makes it public unless it was before.

A router advertises a configured `udp_advertise` and no other endpoint. No dial-back can test one from which it does not send, so every
relay and candidate also sends ENDPOINT_CHECK to replicas of its record (`EndpointMonitor`). Repeated failures make it unhealthy, but change no role, because the replicas may lie (R14).

## Roles and limits

A founder, or a router that has opted in before, leaves under `"auto"` only if it is firewalled or its bandwidth limit is
too low: a restart or peers' claims about the time must not cost it its age (R14). `netdb status` shows the reason.

A router that has used up its [quota](../docs/operations.md#metered-connections) opts out, and publishes no endpoint. Once it is not in the table, it refuses builds. After 30 minutes it ignores them,
so that routers replace it as a first hop. A period begins only by a [verified clock](../docs/protocol/time.md), and a return to an earlier period keeps the count.

### Limits

- A test needs a router to which the tested one has not sent, so the first router to join a few floodfills stays unknown for a while.
- In a small network the tested router and its dialer learn each other's addresses, even if neither is a relay.
- A NAT that keeps idle mappings for over 5 minutes, or a restart without `state.db`, can make one test succeed falsely.
- Relays are sampled without regard to their bandwidth. A flood of records whose endpoints never answer shrinks the pools.
