# Bug 411: `netdb publish` counted an entry point's duration from the system clock

**Found by** a model tester, on router processes of 61c2c3a4.

**How it showed.** With a system clock that was 45 s slow, which is within the skew, `@40s` was `REJECTED` as expired. With one that was 300 s fast, readers got the entry point for 339 s.
Registrations and the HTTP API's `expires_in` were right.

**Cause.** For a single publish the command turned durations into times, so that its result listed times. `@0s` used the system clock too.

**Fix.** The command sends the duration. The router lists its end in the result of a single saved publish, counted from the record's publish time.

**Failed attempt.** The first test required that readers get exactly the listed time. Theirs is earlier by the time between the encoding of the body and its last signature, 2 ms in that run.

**Tests.** `PublishRequestsTest.singlePublishLeavesADurationToTheClockOfTheRouter` fails without the fix. `CommandsIT.singlePublishListsTheTimeAtWhichADurationEnds` guards the result's form.

**Cost.** The result of a single publish over HTTP has `expires_at` in place of `expires_in`.
