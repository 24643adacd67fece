# Bug 300: erased founders without a fourth find relays later than 15 s after their restart (open)

**Found by** a model that restored a test's original limit, which the fix of [bug 19](19-erased-founders.md) had raised from 15 s to 26 s.

**How it showed.** 3 of 4 founders restart with erased disks while the fourth is down. A publish of one of them, 15 s later, did not reach all 3 in 3 of 12 seeds. Without a fourth founder it did in all 12.

**Cause.** Founders that are erased together wait for a backup of their roster, so that they found no second network. With one absent, their first table takes 8 to 10 s, and they look for relays only then.

**Not fixed.** The wait is the fix of bug 19. Looking for relays during the wait was not tried.

**Test.** `ErasedFloodfillsTest.erasedFoundersWithoutAFourthFindRelaysAfterTheirRestart` is expected to fail. The case of 3 founders has its 15 s again, and one with a kept disk must save.
