# Bug 72: results had times that are not RFC 3339

**Found by** a model tester. A lookup returned `"expires_at": "+10889-08-02T05:31:50.000Z"`, as the record's owner had signed it.

**Cause.** Records hold any 64-bit time, and `ResultJson` formatted it unchanged.

**Fix.** One function formats every time of the HTTP API, and limits it to the years 0000 to 9999. Refusing such times at the publisher would not bind another implementation.
Control characters of options stay raw in `--json` output, which is valid JSON.

**Test.** `ResultJsonTest.entryPointExpiryHasAFourDigitYear`. **Cost.** None.
