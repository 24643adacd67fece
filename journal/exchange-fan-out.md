# One fan-out with tiny replies and pulled attachments

## Problem

A lookup needs 5 fresh answers but one copy of the record, within 2.2 KB on the last hop and without a further round
trip. A reply to an unvalidated address may be at most 3 times the query (R13), and a query has 70 bytes.

## Options

Only the last one was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| Every replica sends the record | 7 x 700 B, and it breaks R13 unless queries are padded or tokens are cached per pair of routers. |
| The origin names one replica to send it | With 5% silent floodfills, 5% of lookups need a second tunnel round trip, which sets the p99. |
| The relay pulls from the first replica that offers it | Chosen. The pull also validates the address. |

The reply needs a random nonce, because a replayed query yields the same key. That nonce doubles as the address token,
which saves 8 bytes a reply. The origin learns it, but a pull also needs the query ID, which only the relay knows.

## Measured

The last hop alone in virtual time: 10,000 requests for 5 of 8 replies with 7 first queries, round trips uniform from
20 to 200 ms, each target silent with probability 5%, a 700-byte record, IPv4 and UDP headers included.

| Loss | p50 | p99 | p99.9 | Bytes | Datagrams | Queries | Copies of the record |
|---|---|---|---|---|---|---|---|
| 0 | 144 ms | 244 ms | 406 ms | 1,978 | 15.7 | 7.014 | 1.000 |
| 1% | 146 ms | 390 ms | 494 ms | 1,983 | 15.7 | 7.029 | 1.009 |

That request encodes to 378 bytes and its response to 1,020. On JDK 17, on a machine under other load, answering a
query took 39 to 43 µs without socket or handler, and sealing to 8 targets 328 to 375 µs (4 windows each).

## Wrong guess

We expected the pull to be free, because the fastest of 7 usually answers twice before the fifth answers once. That is
not so in the tail: no round trip exceeds 200 ms, yet the p99 is 244 ms without loss. With 1% loss, 2% of pulls fail and
wait for the hedge delay, which is the likely cause of the p99 of 390 ms. Pulling from two replicas would address the
loss for about 790 more bytes. [lookup-options.md](lookup-options.md) measures it, and a cheaper remedy.

## Holes found by rereading the code

- Targets share an ephemeral key, and the Noise key depends only on the two key pairs. A floodfill that announces a copy
  of another's encryption key can cause two messages under one Poly1305 key, which would let a relay forge a query under
  it. Replies therefore authenticate the handshake hash, and so answer exactly one query.
- At first a target that the relay could not resolve never counted as silent. A relay that has already removed a dead
  floodfill would then block R6 for its keys, so it now counts, unless the relay resolves no target at all.
- One further upload every 500 ms serves only 6 targets in an attempt, and 8 Sybils may ask first. Doubling reaches 16 in 2 s.
