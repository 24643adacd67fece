# Bug 65: an advertised address that was assigned after the start was never used

**Found by** a model tester, with a floodfill whose second address was assigned 2 s after its start.

**How it showed.** The floodfill replied from the primary address, peers ignored that, and it was removed.

**Cause.** The router decided once whether to narrow its wildcard socket to `udp_advertise`.

**Fix.** It decides every 2 s, and moves the socket without releasing the port. Replying from each query's destination would need `IP_PKTINFO`, which
Netty's sends do not offer.

**Test.** `HostConditionsTest.socketRepliesFromAnAddressThatIsAssignedLater`. It replaces a test that demanded `IP_PKTINFO`, and has the same assertion.

**Cost.** A move loses the datagrams in the old socket's buffer.
