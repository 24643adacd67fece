# Bug 191: a REJECTED update of a publication took its service down

**Found by** `HostingModelTest`, which a model wrote.

**How it showed.** `Publication.update` got a record whose only entry point expired between the call and the end of its lookup. The result was `REJECTED`, but the previous record
was never published again, and the service lapsed.

**Cause.** The update passed the validation and replaced the hosted record. The core then rejected it. `ServiceRegistry` reported such a late rejection as `UNAVAILABLE`, and `Publication` did not.

**Fix.** The call is `UNAVAILABLE`, and says that the update has replaced the record and why it cannot be published. The observer still gets `REJECTED` for each attempt.
The previous record is not restored, because the update may have removed a client.

**Test.** `HostingRegressionTest.updateWhoseEntryPointExpiresDuringItsLookupIsNotReportedAsRejected`.

**Cost.** None in speed, format or protocol. The service still lapses unless the application updates it again, as it does if the entry point expires just after the save.
