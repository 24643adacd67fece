# Bug 430: members that missed a removal get their third from the removed ones (partly fixed)

**Found by** a model that read the fix of [bug 21](21-returning-majority.md), and then in a simulation. One run of these steps on real processes did not show it, with or without the fix: every lookup in the table of 19 was `UNAVAILABLE`.

**Steps.**

1. Of 19 floodfills, 2 crash, and 4 more 50 s later. The other 13 remove the 2.
2. One more crashes, and the other 12 remove it and the 4.
3. All 7 restart behind a partition, together with 4 members.

The 4 that missed the first removal confirmed the table of 19, and served in it for the rest of a run of 300 s, in 3 of 3 seeds. So did up to 11 of 25 and 10 of 61.
The test shows the precondition of a stale answer: a publisher's write tables lack a floodfill that serves.

**Cause.** The second removal intersects every third of the table of 17, but the 4 count in that of 19. The 2 that were removed first still list them.

**Fix.** Both ways to a confirmed table now leave those out.

| Way | Rule |
|---|---|
| The votes of a poll show a third | Only voters that stay in the roster and list each other count. |
| The exact count (`ListingCount`) | It asks about every member. If some are listed by no third, a second count needs a third of the table without them. |

A liar that denies a listing still counts as silent, and nothing more. The exact count alone closed the tables of 25 and 61, but not those of 19 and 22, whose votes show a third.
A first version of the other rule still counted voters that the poll removes, and failed with 19. With both, 7 cases of 19 to 25 floodfills pass in 8 seeds each.

**Tests.** `MissedRemovalTest`. Its 3 cases of a completed removal fail without the fix.

**Cost.** No new message. A `CHECK_LISTING` after a poll without fresh votes has up to 100 positions instead of 1. If a listed member has been removed, that count waits for the timeouts of the silent members, and a second one follows.

## Still open

| Case | Why |
|---|---|
| The floodfill of step 2 has prepared the first removal, and crashes before it completes it | It lists the 2, so all 7 have the same roster. Only its refusal to vouch tells them apart, and a member can ask that only about itself. `removedFloodfillsDoNotCompleteAThirdWithAMemberThatHasOnlyPreparedTheirRemoval` is expected to fail. |
| The table has over 100 members | The positions take several requests per member, so each such poll would cost requests in the square of the table's size. No test shows this case. |

Both need a reply that names the removals which the voter has prepared or made, in every count after a restart. That was not built.
