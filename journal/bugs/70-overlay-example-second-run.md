# Bug 70: the overlay example failed on its second run

**Found by** a model tester.

**Symptom.** The second run against one devnet ended with a `ConnectException`, and later ones found no gateway.

**Cause.** The example connected once to a sampled address, which could be the previous run's. `RelayPool` dropped a relay whose contact had changed,
and pinged it again only at the next rebuild, up to 5 minutes later.

**Fix.** The example samples again after a failed connection. The pool pings a candidate's new contact at its next count, also if the previous
contact never answered. It does not rebuild for that, since one moving router could then cause hundreds of pings per second.

**Tests.** `RelaySamplingTest.relayThatChangesItsEndpointReturnsToThePoolAfterOnePing`. The script passes 5 of 5 runs in a row.

**Cost.** Each floodfill that has a router as a candidate sends one ping per change of its contact.
