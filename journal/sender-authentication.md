# A source address proves nothing about a role

## Problem

RECONCILE, FETCH, ATTEST, FLOOD and DIAL_BACK_FORWARD were served to any query whose source was a floodfill's endpoint. A floodfill
is also a last relay, so a client could send them through a tunnel. In the simulator one copied 40 of 40 service records. Where no
address token was needed, a spoofed source did as well. Relayed queries also entered the queue that is reserved for floodfills' upkeep.

## Options

Only the last two were built, together.

| Option | Cost | Gap |
|---|---|---|
| Floodfills are no last relays | Small networks have no other relays. | Spoofing |
| Sign each query | 64 bytes and 100 µs a query | None |
| A MAC under a second, static-static secret | 16 bytes, and a second cache | None |
| The last relay refuses requests whose nonce does not expire, and targets accept only four types with one that does | Nothing | Spoofing |
| A floodfill uses its own encryption key as its session key | Nothing. It saves the key agreement that each pair repeated every 10 minutes. | The target learns the sender only after decrypting. |

The first of the two covers what happens before decryption (the upkeep queue), and the types that any router may send from its
own address. The second covers the role.

## What the static key needed

A session's nonces restart with its process, so a static key would repeat query keys, and with them the keystream that masks the
request's secret. Random nonces of 58 bits would collide too rarely to matter, but deriving the query key from the sealed payload
too is exact and costs no further hash block for a lookup. It also closes a hole that we had only worked around: another target of
the same request knows its secret, and could replace the payload. Replies therefore no longer need the payload as associated data.

A stolen floodfill key now also decrypts the recorded direct queries that it sent. They carry nothing that its disk does not.
