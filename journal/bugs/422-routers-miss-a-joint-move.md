# Bug 422: if all floodfills but one moved, other routers never learned the new addresses

**Found by** a model tester, on router processes of 61c2c3a4. The fix of [bug 25](25-joint-move.md) had changed only the floodfills, and its test had no other router.

**How it showed.** After 2 of 3, 4 of 5 or 7 of 8 floodfills had moved, all of them were healthy. Every lookup on a relay was `UNAVAILABLE`, also after its restart, until it got other seeds.

**Cause.** The router polled only the addresses of its table and its seeds. One vote is too few for a poll, so the new addresses in it were discarded.

**Fix.** The next wide poll asks each silent peer at the address that a voter has reported. Only the peer's key can reply, and the poll needs the usual votes, so the roster never takes one voter's word.
Adopting such an address after a probe was rejected: a liar could relay the probe, and then sit between the router and honest floodfills.

**Test.** `JointMoveTest`.

**Cost.** While a router's polls fail, a lying voter can direct the queries for silent peers to other addresses, for one poll at a time. It can also keep the router from following the move, as before.

**Not covered.** The addresses come from the delta in a vote, so the voter must still have the router's roster. If it does not, or no floodfill keeps its address, the router needs other seeds ([bug 29](29-lost-founders.md)).
