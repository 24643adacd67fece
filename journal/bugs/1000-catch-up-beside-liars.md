# Bug 1000: a catch-up beside two liars gives stale answers that are confirmed (open)

**Found by** counting seats for the fix of [bug 961](961-confirmed-answers-after-a-repair.md). It needs no repair, and its test fails on `604155f5` too.

**Cause.** A gap closes by an ordinary read, which has 8 seats. A confirmed save may miss 4, and two liars that are in both groups have 4 more. If the honest holders become unreachable before anyone has copied the save,
and stay so until their removal, the successors catch up from those 8 seats. They are then ready, and confirm the older record. `RemovedHoldersTest` shows it.

By counting, Sybils that own the closest group have the same effect without a hostile senior: they are a read by themselves, and the 2 seniors that missed the save become the witnesses. That was not run.

**Not built.** Waiting for a confirmed read would let silent Sybils keep every successor unready. Marking the replies after any weaker catch-up, as after a repair, needs a stored mark that peers inherit.
The witnesses would also need gaps of their own, since a senior becomes one without catching up.
