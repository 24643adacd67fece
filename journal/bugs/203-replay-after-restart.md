# Bug 203: with one slow clock among its peers, a restarted floodfill answers replayed lookups (partly fixed)

**Found by** a model tester, on router processes at 21f3c0bf. A regression of the fix of bug 83, whose journal entry lists it as a cost.

**Promise.** A query from a tunnel is answered once ([R13](../../docs/architecture.md#rules)).

**Steps.** Start 4 floodfills, of which one is 25 s behind, and 3 relays. All are healthy. Record the datagrams that another floodfill receives during 21 lookups.
Kill and start that floodfill, wait until it is healthy, and deliver them again.

**Result.** In two runs, 7 and 21 of the lookups had arrived as datagrams. The first process dropped them all as replayed. The second dropped none, and
`netdb_floodfill_answers_total` rose by 7 and 23, including the routers' own lookups. With equal clocks all 21 were dropped as expired, and so they were with the slow clock
at 0f8ccf8b and 60298f87.

**Cause.** `ClockOffsetEstimator.getLagMillis` skips only an eighth of the samples, so one slow peer among up to 7 sets the lag, although it hardly moves an origin's median.
`ReplayGuard.isTimely` then admits queries from that long before the start.

**Test.** `ReplayAfterRestartTest.replayedLookupIsDroppedIfOneOtherClockIsSlow`.

**Fix.** Each round's slowest peer is left out of the samples. The steps then pass, and so do 60 seeds of each case of `RestartWithClockOffsetsTest`.
Skipping at least one of the stored samples did not help on processes, because they repeat per peer.

**Cost.** None measured. Two slow or lying peers in a round still admit such replays: `replayedLookupIsDroppedIfTwoOtherClocksAreSlow` is expected to fail.
A new query from an origin that follows those two clocks carries the same time as such a replay, and only the lost filters could tell them apart.
