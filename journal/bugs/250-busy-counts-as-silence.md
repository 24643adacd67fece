# Bug 250: a count of the table took `BUSY` for silence

**Found by** a model tester, from reading, and confirmed in a simulation. It has not been shown on router processes.

**Steps.** 5 of 9 floodfills crash. The other 4 answer `CHECK_LISTING` with `BUSY`. They cut themselves off, and their tables expire, although they reach over a third.

**Cause.** `QuorumProbe` counted every member that did not agree as failed, and `ListingMonitor` cut the floodfill off after one such count.

**Fix.** A count asks a busy member 5 more times, 0.5 s apart. No count cuts a floodfill off any more, since [removals have two phases](21-returning-majority.md#floodfills-that-stop-just-before-a-removal). One that fails is repeated.

**Tests.** `SplitTest.minorityWhoseMembersAreBusyIsNotCutOff` and `RemovalAgreementTest.memberThatIsBusyIsAskedAgainInTheSameSlot`.

**Cost.** Up to 6 requests to a busy member in a count.
