# How a record is flooded

The budget is 1.5 x replicas x size between floodfills for a record of 1 KB. `StoreOverloadTest` sent 700 stores to 48
floodfills on links of 20 to 200 ms without loss. The figures are all bytes that floodfills sent above their idle traffic, so
they include replies to the publisher and reconciliation.

| Replicas that get the publisher's upload at once | Offer, then upload on request | Push the body unasked |
|---|---|---|
| 1 | **1.303** | 1.188 |
| 3 | 1.495 | 2.905 |
| all | 2.115 | 3.719 |

Pushing from one replica is 9% cheaper and saves a round trip. We kept the offer. Retries and late uploads make several
replicas flood, where pushing costs nearly twice as much. A pushed body must fit one datagram, which excludes records over about
1,100 bytes. And a receiver cannot refuse it, or ask a price, before the bytes are spent.

The variants are in the commit "Add switches that compare ways of flooding", which the next commit reverts.

That choice counted only bytes. On machines whose cost is per datagram we [later](publish-cost.md) began to push a first
flood that fits its query, and stopped retries from making several replicas flood. A record of 1 KB is still offered. The same
test now gives 1.376; we did not trace the increase.

## Choice of the delivery

A last relay whose uplink has room sends the record to every replica [itself](../docs/protocol/exchange.md#the-fan-out), and flags its queries,
which then count as delivery 2. Otherwise an attempt uploads to one replica at a time. After an insufficient response it
uploads to all, unless it carries a proof of work or a senior is busy. A replica that takes many stores without flooding them
samples whether its peers hold them, and charges their senders for the copies that reconciliation will need.
A flood is one fan-out of 1.5 s; [reconciliation](../docs/protocol/directory.md#reconciliation) repairs what it misses. A `FLOOD`
whose [sender](../docs/protocol/exchange.md#senders) is no floodfill gets `NOT_READY`.
