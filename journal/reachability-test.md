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
