# Bug 64: a founder without hairpinning failed publishes in a small network

**Found by** a model tester, with a founder behind a Linux gateway.

**How it showed.** With 3 founders, every publish of that founder's own record was `UNAVAILABLE`, and so were some of other routers.

**Cause.** A router that was among its own targets sent to its advertised endpoint, which the gateway did not route back.

**Fix.** `LocalDelivery` passes those datagrams to the router's own loop. It lies below the bandwidth limit, which therefore still bounds them.

**Test.** `AdvertisedEndpointTest.founderThatCannotReachItselfPublishes`.

**Cost.** None. Two routers behind one such gateway still lack their link.
