# Bug 29: losing 2 of 3 founders locked new routers out (partly fixed)

**Found by** a model tester. Of 9 floodfills, 2 of the 3 founders left. A new router with the original network file had no table after 90 s, and `join` refused a file that differed only in its seeds.

**Cause.** A new router needs most seeds or 2 founders. `join` compared the whole file with its stored copy.

**Fix.** `join` and `init` take over the seeds of a file that is otherwise equal.

**Test.** `NetdbCommandTest.initTakesOverTheSeedsOfTheSameNetwork`.

**Cost.** `--network` overwrites seeds that were edited only in the stored copy. That combination used to be refused.

**Second fix.** `netdb export-network` writes current seeds, departed ones no longer count against live ones, and one live contact delivers the seeds of a [signed document](../network-document.md).
`NetworkDocumentTest.oneLiveSeedDeliversTheSignedSeeds` is the history below with operator keys.

**Still open without operator keys.** Two histories give a new router the same file and the same datagrams:

1. Two founders have left. The third lists 6 later floodfills, which confirm its roster.
2. Two founders are down or out of reach. The third lies, and lists 6 Sybils, which confirm its roster.

Joining in 1 lets one liar choose every replica and relay in 2. Rosters that the other founders have signed would not help once those have left, since the members that they name leave too.
So the router waits for other seeds, and `BootstrapTest.newRouterJoinsAfterTwoOfThreeFoundersHaveLeft` is expected to fail.
