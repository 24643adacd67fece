# One ephemeral key per tunnel, and smaller requests

## Problem

A lookup ran X25519 20 times, against a target of 10. Its request took 42 bytes per target, sent over three links.

Figures are from the simulator on the scaled `peak.toml` of [fastest-quorum.md](fastest-quorum.md), seed 1, unless stated.

## Cached secrets

The origin and the floodfill each cache the result of the Noise handshake per pair of keys. Every query carries the ephemeral
key, so a miss costs no message. X25519 counts key generations and agreements.

| X25519 per lookup | A key per request | A key per tunnel |
|---|---|---|
| 100 floodfills, all upkeep included (`cache=0`) | 19.5 | 3.0 |
| `peak.toml`: 400 floodfills, tunnels at most 80 s old | | 6.5 |
| 2,500 floodfills, 100 lookups in a tunnel's life | | 12.5 |
| **2,500 floodfills, 400 lookups: 60,000 routers at 40,000 a second** | 17.4, calculated | **8.2**; 9.0 with uniform keys |
| 2,500 floodfills, 1,200 lookups: the rate per router of `redwater.toml` | | 4.1 |

The last three rows are the exchange layer alone on `InMemoryNetwork`: 3 to 6 tunnels, one after another, 60% of the keys drawn
by Zipf's law from 150,000 and the rest uniform. They leave out upkeep and evictions. A publish costs about 40 more, which at
1,250 stores a second is 1.3 per lookup (calculated), and polls and pings add to that. So the total is near 10, and we have not
shown that it is below. Both sides pay for a miss, and the origin also pays for the spares that are never asked.

A floodfill needs an entry for most tunnels in the network. A `LinkedHashMap` would take about 130 bytes for each, so
`SecretCache` packs them into 40.

## What it reveals

A floodfill could already group queries by their last relay. We counted, per last relay, the lookups of each ephemeral key:
508 relays carried 80,695 requests under 1,623 keys. Two requests through one relay were of the same tunnel with probability
0.43; with the key that is certain or excluded. The key adds **1.5 bits** to what the relay's address tells. That is more than we
had guessed. The scenario has about 2 origins per relay, as the full-size network has.

We first wrote here that nothing links two tunnels. That was wrong: a retry asks for the same key through a second tunnel, and
so joins two ephemeral keys. A later review found chains of 11 minutes. With a key per request a retry would join only two last
relays, each of which about two other origins share.

A plain counter as the nonce would also have shown each floodfill how many requests the tunnel sent to all others. The count
therefore restarts every second.

## Bytes

All targets get one payload, encrypted once under a secret of the request. A target costs 24 bytes instead of 42, and its
QUERY grows from 71 to 97 bytes with the nonce and that secret. The request gains only if a cell size fits it.

| Cell sizes below 1,232 | Answer without a record | Bytes per lookup |
|---|---|---|
| 48, 336, 544, 800, 1040, as in 0.1.0 | 17 bytes | 6,799 |
| 48, 328, 432, 800, 1040 | 17 bytes | 6,676 |
| 48, 224, 432, 800, 1040 | 1 byte | 6,533 |
| **48, 224, 432, 880, 1056** | 1 byte | **6,516** |

224 holds a response without a record, 432 a lookup's request, and the others responses with records. With 336, the requests
with 8 targets took a smaller cell than the rest, which tells the first hop how the key's two groups overlap. Now all take 432.

Not built: tags of 8 bytes, which the cipher's API does not offer; positions of 4 bytes, for which a Sybil could grind a collision
with an honest floodfill; and one stamp for all equal replies, which would show the relay when a version changes.
