# Bug 1073: a removed holder without later tokens does not end stale answers (open)

An independent check ran [bug 440's fix](440-stale-after-removal-of-holders.md) on 15 router processes. 7 of 8 floodfills were restored to before a save. The holder had no link to them, but reached all relays, and was removed. One run each, with 4 readers:

| Links fail | Restore | Release | After the removal | 10 s after the links return |
|---|---|---|---|---|
| 45 s after the save | At once | 5ce5325f | Stale | `UNAVAILABLE` |
| 45 s after the save | At once, or 35 s later | With `PROOF` | `UNAVAILABLE` | The saved version |
| At the save | At once | With `PROOF` | `UNAVAILABLE`, perhaps by proofs among the backups | The saved version |
| At the save | 35 s later, 3 runs | With `PROOF` | **Stale** | **Stale**, and still after 35 s in the 2 runs that lasted so long |

**Cause.** A save's counters go to two observers of each replica, and to other peers only with the next reconciliation. In the two runs that read the holder's tokens, it had later ones of 0 and 3 of its 7 peers. A replica that is proven alone catches up from the
others, and nobody copies from a removed floodfill. The answers are confirmed. This is a case of [bug 22](22-restores-and-lost-copies.md), but the guarantees' excuse does not cover it, because a holder is connected again.

**Test.** `ProvisionalAnswerTest.holderThatLosesItsLinksAtTheSaveGivesNoStaleAnswerAfterItsReturn`. With 4 floodfills, as in the class's other tests, 20 of 20 runs passed.

**What held.** Replayed, foreign and forged tokens start no catch-up (`ProofRequestTest`). By reading, a `PROOF` costs at most one HMAC beyond the decryption and the limits of any query, and has no key of a client or service.
Its targets can show the last relay which floodfill has built that single-use tunnel.
