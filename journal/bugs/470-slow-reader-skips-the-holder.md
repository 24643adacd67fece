# Bug 470: a reader on a slow path gets a stale answer although a last relay reaches the holder (partly fixed)

**Found by** a model tester, on router processes of 94b0f460. 61c2c3a4 has it too. It is the cost of [bug 340](340-provisional-answers-fail-publishes.md), which the guarantees did not state.

**How it showed.** As in [bug 341](341-first-tunnel-skips-the-holder.md), 3 of 4 floodfills were restored and had no link to the holder. 11 of 108 lookups were stale and confirmed behind round trips of 1.2 to 1.6 s, and none of 144 at up to 0.8 s.

**Cause.** A lookup asks the missing replica through one tunnel after another, and starts no attempt that would end after half of its timeout.

**Failed attempt.** With the whole timeout as that limit, the test's lookup was still stale, and first publishes failed again as in bug 340. Sending the attempts together might fit, but is a new kind of hedge (O1), and was not built.
Refusing the provisional read would fail lookups inside promise 1, where the missing replica has only crashed.

**Fix.** A lookup with a provisional read [pipelines](../pipelined-attempts.md) its attempts through all tunnels from the second on, and awaits those that it has sent. Only a lookup that a store follows keeps the limit of half of the timeout.

| `ProvisionalAnswerTest.readerOnSlowLinksAsksTheLastHolderThroughEveryTunnel`, tunnels of 1.2 s | Salts that pass |
|---|---|
| Before | 1 of 8 |
| The longer limit, and awaiting sent attempts | 1 of 3. Pipelining needed a response to an attempt that had asked all replicas, which came after 4.6 s. |
| Pipelining from the second attempt too | 11 of 12 |

**Cost.** In these runs 22 of 24 floodfills restart together and the other 2 stay down, so that most reads are provisional until their removal. One run each, of about 800 lookups, on 604155f5 and with the fix:

| Round trip of a link | Failed lookups | Median lookup | Datagrams per lookup |
|---|---|---|---|
| 20 to 200 ms | 2, then 0 | 511 ms, then 500 | 162, then 172 |
| 200 to 400 ms | 13, then 12 | 3,391 ms, then 3,791 | 151, then 199 |
| 300 to 600 ms | 28, then 22 | 4,796 ms, then 7,651 | 161, then 221 |

Random seed 856 restores 4 of 5 floodfills while the fifth is paused for 30 s, so that no reader can reach a holder (bug 22). With three seeds of that scenario, 604155f5 gives 194 wrong answers, 34 of them
`NOT_FOUND`, and 115 failed lookups. The build with this fix gives 205, 116 and 194.

**That regression.** The search took until the timeout, and asked only the missing replicas. So a lookup kept answers for 9 s, in which the restored record expired, although its host had meanwhile saved a renewal on those same replicas.
Now the search asks all replicas again if the newest record expires within the lookup's timeout. The same scenario with seeds 856 to 864, about 18,000 lookups:

| Build | Stale | False `NOT_FOUND` | Failed lookups |
|---|---|---|---|
| With the fix above reverted | 483 | 122 | 515 |
| With it | 313 | 274 | 737 |
| And asking all replicas again | 274 | 137 | 573 |

Two alternatives were rejected by reading. Ending the search before the expiry only turns a false `NOT_FOUND` into a stale answer. `UNAVAILABLE` for a record that expires during the search breaks the availability of lookups
of a service that has really lapsed. No reader can reach a holder in this scenario, so the remaining answers are [bug 22](22-restores-and-lost-copies.md).

**Still open,** until [the holder's proofs](440-stale-after-removal-of-holders.md) arrive. In the failing run the pool had shrunk to 2 tunnels, neither of which reached the holder; why was not traced. By calculation, tunnels of over 2.7 s leave no time for a search.

**Not traced.** On loopback, the same tester saw 1 of 6 readers, and 2 of 20 identities in another run, get stale answers for nearly every key. That fits pools in which no tunnel can ask the holder, but the paths were not inspected.
