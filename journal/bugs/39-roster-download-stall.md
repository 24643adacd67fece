# Bug 39: a minority of liars stalled every router's polls

**Found by** a model tester. 3 of 10 floodfills voted for false rosters of 1,536 pages, and served them slowly. On `0f8ccf8b`, 346 of 800 lookups failed.

**Cause.** A poll's downloads had no timeout, and no other poll could start meanwhile, so tables expired.

**Fix.** They end after 2 s in a poll of 5, which a poll of 15 then follows. There they end after 8 s, doubled with each failure, so that a slow link still gets a large roster. A size limit was not
built, because a new router cannot know the size.

**Test.** `HostileMembershipTest.liarsThatServeFalseRostersSlowlyExpireNoTable`. The hostile mode `false_roster` has the behavior. On real processes, 0 of 800 lookups fail.

**Cost.** A download that times out is repeated from its start.
