# Bug 15: an option with an unpaired surrogate was saved altered, and could prevent every start

**Found by** a model tester, on router processes.

**How it showed.** Two names that were cut inside a surrogate pair were both stored as `room-?`. The record was `SAVED` but unreadable, and
`Router.start` threw from then on.

**Cause.** `String.getBytes` substitutes `?`, the decoder refuses a repeated name, and one undecodable row ended the start.

**Fix.** `RecordOptions` refuses text that UTF-8 cannot encode. A stored row with a repeated name opens with the last value. Any other
undecodable registration is erased and raises `services.lost`; undecodable router options are logged.

**Tests.** `RouterOptionsTest.unpairedSurrogateIsRejectedInNamesAndValues` and
`RegistrationStoreTest.loadsRowWithRepeatedOptionNameAndReportsDamagedRowOnce`.

**Cost.** The constructor of `ServiceRecord` throws for such text. Each option is scanned once more; that was not measured.
