# Bug 30: a floodfill that returned with only its key lost its age

**Found by** a model tester. A removed floodfill that started with its `identity.key` and no `state.db` began a new probation. So did a founder whose key replaced another in a used data directory.

**Cause.** The opt-in time came only from the stored own entry, which was not checked against the router's key.

**Fix.** A volunteer that has run before and has no entry asks 15 seniors for its opt-in time before it announces itself (`AgeQuery`). A founder takes it from the network file. The floodfills verify the claim as before, so
liars can only delay the volunteer until its false claim is refused. A stored entry of another key is ignored.

Returning the former entry in the reply to `ANNOUNCE` was not built. The first announcement would already be admitted, and a second must wait 30 s.

**Tests.** `JoinTest.removedFloodfillReturnsWithItsAgeFromItsIdentityAlone` and `removedFounderReturnsWithItsAgeOnTheDatabaseOfAnotherIdentity`.

**Cost.** A new message, and one round trip, or 2 s if a senior is silent, before such a volunteer's first announcement.
