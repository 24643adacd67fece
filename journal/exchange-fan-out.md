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

## Actions and states of a fan-out

A router remembers the round trip, token, refusals and silence of each target for 10 minutes. A reply is **late** after
its target's round trip plus a margin for jitter.

| Event | Action | [Budget](../docs/protocol/overload.md) (O1) |
|---|---|---|
| Start | Query every target that is no spare, and the spares that the rules need besides, in their order. If all targets are spares, choose the fastest, but prefer those that serve several rules unless their round trips are unusually long, and avoid silent and busy ones. The fastest target whose token is known is asked for its attachment. If all are spares and no token is known, a random one gets a padded query. | Essential |
| The same, if all are spares | Query one target more than each rule needs, and now and then a silent one. Restore that surplus when a reply is late; after a refusal, only together with a spare that the rules need. | Slack |
| Late replies or refusals leave a rule short | Query spares. If there are too few, repeat each late query once, except in the relayed retry of a read. Of 6 or more targets, one must have replied before a spare is asked, and two before a repetition. | Paid |
| A reply offers a missing attachment | Pull it. If one attachment is asked for and a target is busy or has declined the pull in its query, do so only once the rules hold. | Essential |
| A pull is late, or waits for an announced attachment while another is offered without a delay | Pull the missing fragments, or from another target. No target is pulled more than twice. | Paid |
| The request has an upload | If the uplink has room for all copies, or with "upload to all", every target gets one, unasked if its token is known. Otherwise serve those that ask in rounds 500 ms apart of 1, 1, 2, 4... copies, since each of them floods it. | Essential |

| State | Ends when |
|---|---|
| Querying | The rules hold, or refusals and unknown targets make that impossible. In a relayed request without an upload, so do targets that are late after a repetition or were silent before; it also ends after 280 ms if hardly any target has replied. A request without rules waits for every target. |
| Draining, if the rules cannot hold | Every outstanding reply has arrived or is late. |
| Fetching | No attachment is awaited. The response is sent. |
| Repairing, after an upload to every target | Each target has confirmed, or its query was repeated twice and is late again. |

The timeout ends any state, and sends the response if that has not happened. A relay resolves positions only in its own
floodfill tables, so it reaches no other host. It [refuses](../docs/protocol/overload.md#relays) requests while it runs 1,024 fan-outs, or they hold 8 MiB of replies and attachments. Beyond 16 MiB it drops those.

## Policy and limits of the fan-out

The fan-out chooses a random `query_id` for each target. Both sides match datagrams by source endpoint and `query_id`,
and ignore the rest. A target remembers a query for 3 s, or a direct one that awaits its pull or upload for at least 10 s, in 16 MiB, and answers a repetition with the same reply, or with an
UPLOAD_REQUEST for the missing fragments. Behind a queue of its uplink or processor, it does so only for upkeep. An encrypted blob is cut into at most 6 fragments of 1,218 bytes, the last one
possibly shorter. `numbering` is 16 times the fragment's index plus the fragment count. Bit i of a mask asks for fragment

The fan-out queries every target that is no spare, and as many spares as the rules need, preferring the fastest (`TargetSelection`). If late replies or refusals leave a rule short,
it queries more spares or repeats a late query, at the expense of the [redundancy budget](../docs/overload.md#rules) (O1). It pulls offered attachments up to the request's limit
(`AttachmentFetcher`). It sends an upload to every target if the request says so or its uplink has room, and otherwise first to one, which floods it (`UploadSender`).

The response is sent once the rules hold or have become impossible, and no attachment is awaited. A request without rules waits for every target. `FanOut` has the states.

The timeout always ends a fan-out, with the replies that have arrived. A relay resolves positions only in its own floodfill tables, so it reaches no other host.
It [refuses](../docs/protocol/overload.md#relays) requests while it runs 1,024 fan-outs, or they hold 8 MiB of replies and attachments.

- Queries have no forward secrecy against theft of the target's encryption key, or of a sending floodfill's.
- The last relay sees the targets, all sizes, and which targets refuse or offer an attachment. It can hold back the query
  of each target, at most 12 in a lookup's first request, and send it once before it expires: within 68 s by default.
- A restarted target answers a query a second time if the origin's estimate of the time was ahead of that eighth's by more than
  the downtime.
- A target can link the queries that one tunnel sends it; see the [threat model](../docs/threat-model.md).
- A router delivers datagrams for its own endpoint itself. Two routers behind one NAT without hairpinning cannot reach each other.
