# Bug 193: a REJECTED publish took effect

**Found by** `HostingModelTest`, which a model wrote, in one seed.

**How it showed.** Two hosts changed the list of clients at once, and signed the same version. The narrower record was `SAVED`. The other call was shown that record and
was `REJECTED` for its readers, but lookups returned its record from then on.

**Cause.** A replica shows any other record of a publisher's own version. The call treated that as a newer record, although its own had the higher header hash, and had reached a replica.

**Fix.** If its own record has the higher stamp, the call is `UNAVAILABLE`, and says that either record may take effect.

**Test.** `HostingRegressionTest.recordThatWinsATieWithANarrowerOneIsNotReportedAsRejected`. It checks the call's result for both outcomes of a tie.

**Cost and limit.** None in speed, format or protocol. The wider record can still replace the narrower one, which is bug 38's case of two hosts that change the list at once.
