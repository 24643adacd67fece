# Bug 132: peers chose how much memory a last relay's requests held

**Found by** a model tester, from reading: 1,024 requests, each with up to 8 attachments and a second copy of the complete ones, can hold about 70 MB.

**Cause.** Only the number of relayed requests was limited.

**Fix.** The relay counts the replies and attachments that they hold. It refuses requests from 8 MiB, and drops datagrams beyond 16 MiB. A complete attachment releases its fragments.

**Test.** `ExchangeGuardTest.relayRefusesRequestsWhileAttachmentsFillItsMemory`. Not reproduced on real processes.

**Cost.** A client and floodfills that fill the 8 MiB make the relay refuse requests for up to 3 s, as 1,024 requests already did.
