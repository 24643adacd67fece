# Bug 510: lookups fail after the founders lose their disks (open)

**Found by** the history checker, in seed 22000415 on 95dcfacd. The seed fails in the same way on 61c2c3a4. It was not shown on router processes.

**How it showed.** In a scenario of the pattern `erased_founders`, 3 lookups failed inside promise 1's precondition. No answer was wrong.

**Cause.** Not traced. No fix was tried.

**Test.** None. `./netdb scenario explore --first-seed 22000415 --count 1` shows it on those commits.
