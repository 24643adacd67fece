# Bug 63: `udp_advertise` was ignored without `reachability = "public"`

**Found by** a model tester, with a founder behind a Linux gateway.

**How it showed.** The founder returned from an outage, and was listed at its outbound source port.

**Cause.** The core could not tell a configured endpoint from the socket's own, and preferred the observed one to both.

**Fix.** `NodeOptions.endpointFixed` marks it, and no observed endpoint replaces it. If the two differ, the dial-back says nothing about it, so it counts
as public, and the check of [bug 54](54-unreachable-relay.md) reports it if it is not.

**Test.** `PresenceTest.observedEndpointDoesNotReplaceTheAdvertisedOne`.

**Cost.** An outdated `udp_advertise` is no longer corrected silently: the router is unhealthy until it is changed or removed.
