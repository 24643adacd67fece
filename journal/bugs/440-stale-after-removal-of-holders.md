# Bug 440: answers are stale once restored floodfills have removed the last holders

**Found by** a model tester, on unchanged router processes of 61c2c3a4. It is a case of [bug 22](22-restores-and-lost-copies.md) that the documents described too favorably.

**How it showed.** 6 of 8 floodfills were restored to before a save, and had no link to the 2 holders, which every relay reached. While a holder was listed, 1 of 144 lookups was stale. The 6 removed
the holders after 72 and 82 s. From then on 30 of 42 lookups were stale and confirmed.

**Cause.** Answers are provisional only for a current replica, and readers ask only those. To the 6, this history equals a restart with kept disks and 2 crashed replicas, in which promise 1 demands an answer.

**Options.**

| Option | Objection |
|---|---|
| The replicas refuse, or do not remove a replica that they have not heard since their restart | The first fails lookups inside promise 1. The second keeps crashed floodfills listed for a retention after every restart of the network, with slow lookups and less tolerance of faults. |
| Readers ask removed replicas that a provisional answer names | Readers that joined later have no contact for them, and a removed floodfill answers `NOT_READY` once it knows of its removal. |
| The holders send the tokens that prove the rollback through a tunnel | Tokens count whoever sends them, so this would give `UNAVAILABLE`. It needs a tunnel pool for the floodfill role, and requests to every silent peer through it. Built. |

**Fix.** While a floodfill is isolated, `TunneledProofs` builds one tunnel about every 10 s, and sends up to 32 peers their tokens. Only a floodfill that most others cannot reach is removed, so a single crash causes no such traffic.
No rule changes: `LateProofModelTest` already delivers proofs in every order.

**Cost.** Up to about 3 queries a second from each isolated floodfill. Readers that found the saved version through provisional answers now get `UNAVAILABLE` once the proofs have arrived.
With over 32 peers, the proofs take several rounds, and can come after the removal. [A run on router processes](1073-holder-without-tokens.md) found a case that remains.

**Test.** `ProvisionalAnswerTest.removalOfTheLastHolderGivesNoStaleAnswer`. The other tests of that class discard proofs, since those would let them pass without a reader's search.
