# Bug 182: a withdrawal after a lapse made an unchanged list REJECTED

**Found by** a model tester, on router processes. The first fix of bug 38 had caused it.

**How it showed.** Another router withdrew a lapsed private service. The host's publish with its unchanged list was then `REJECTED` until it widened the readers.

**Cause.** An empty withdrawal stood for unknown readers, although its signer's lookup may have succeeded, or an earlier release may have signed it.

**Fix.** A withdrawal without a lookup says so in its body. An empty one restricts no host, and confirms no standby's list.

**Tests.** `ResumeAfterLapseTest`, and `UnknownReadersTest.withdrawalAfterALapseDoesNotBlockTheUnchangedList`.

**Cost.** An earlier release's withdrawal can still hide a removal from a primary.
