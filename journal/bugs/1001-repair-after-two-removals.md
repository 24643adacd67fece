# Bug 1001: five seats did not repair a key after a removal in two steps

**Found by** the first test of [bug 961](961-confirmed-answers-after-a-repair.md), whose repair failed with 2 of 3 salts.

**Cause.** A repair read was judged for a gap's whole region. The second step's regions come from the intermediate table, in which a survivor can have a gap for some of their keys.
It then counted for none of them, and the key waited for the retention.

**Fix.** If the region has no repair read, a replica judges the key alone, as the model does. It does so only for a header of a fresh term.

**Test.** `RemovedHoldersTest.repairAfterTwoRemovalsIsUnconfirmedUntilTheRetention` fails without the fix.

**Limit.** A restart's gap has only the current groups as sources, in which promoted survivors have gaps too. In three runs with 5 surviving seats, a restart of all successors left the key without a repair read.

`loss-25.toml` with both fixes, one run with seed 1: 234 of 30,092 lookups failed, the last at 290 s, and no service lapsed.
