# Bug 275: a hostile last relay that forwards only pings is never replaced (open)

**Found by** a model's review of [bug 82](82-disconnected-last-relays.md). **Open.**

**How it shows.** All 4 last relays of a client drop their datagrams of over 90 bytes to floodfills. Pings pass, so `LastRelayCheck` keeps the tunnels, and a lookup fails.
If a share p of the relays does this, p⁴ of the clients' pools fail for up to 10 minutes, and p² of the services' pools for 12 s (calculated).

**Cause.** A last relay can tell a ping from a lookup by its size and its targets.

**Test.** `DisconnectedLastRelayTest.lookupSucceedsAlthoughAllTunnelsEndAtRelaysThatForwardOnlyPings`, which is expected to fail.

**Options.** None was built.

| Option | Why not |
|---|---|
| Pad the ping, or look up a random key | It would pass this test. But the relay sees the targets, and can serve exactly the request that follows an empty response and has other targets. A store differs by its upload. |
| Replace a tunnel after empty responses alone | A key's replicas could then cause rebuilds at times that they choose, which a first hop can match with the origin's address (R12). |
| Decoy lookups at all times, so that the check is not recognizable | It may work, but is a new kind of traffic for every client. |
