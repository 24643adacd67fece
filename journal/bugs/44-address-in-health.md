# Bug 44: health and the console showed IP addresses

**Found by** a model tester. With a duplicated identity or an unreachable advertised address, 4 responses
of `/health` and `/console/state` had an IP address. Neither needs the token.

**Cause.** Both copied the problem texts, and two of those name an endpoint.

**Fix.** `ProblemTexts` removes endpoints from every problem in those responses. `/v1/status`, the Java API and the log keep them. Rewording the two
texts was tried first: it took the address from the operator too, and would not have covered the next problem that names one.

**Test.** `StatusJsonTest`. **Cost.** None.
