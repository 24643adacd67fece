# Bug 415: errors for UTF-16 key files and invisible characters did not name the cause

**Found by** a model tester, with about 100 variants of key files, lists of clients and configuration files. None was misread.

**How it showed.** A key file or a list of clients in UTF-16, which some shells write by default, was refused as no key or for its number of characters. So was a key beside a no-break space.

**Cause.** The files were decoded as UTF-8 without a check, and a key's length was checked before its characters.

**Fix.** `KeyFileText` refuses a file with zero bytes, and `KeyText` names the code point of a character beyond ASCII. Strict UTF-8 was not chosen, because it would refuse lists whose comments are in Latin-1.
A second tester found that service and router keys had been missed. A no-break space around one of those now counts as a space.

**Test.** `KeyFileEncodingTest`.

**Cost.** None.
