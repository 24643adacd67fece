# Bug 26: a floodfill behind a forwarded port of another number never caught up

**Found by** a model tester, on router processes behind a Linux gateway.

**How it showed.** The floodfill stayed listed and "catching up", and lacked the records that were saved in its absence.

**Cause.** A request that only floodfills may send had to come from the listed endpoint, but the gateway gave it another source port.

**Fix.** The floodfill's key alone authenticates such a request, since only its holder can encrypt one. That also covers another source address.

**Test.** `SenderAuthenticationTest.directRequestAuthenticatesAFloodfillThatIsListedWithAnotherPort`.

**Cost.** A floodfill keeps a second index of its table. Admission under overload precedes decryption, so it still treats such a peer as a client.
