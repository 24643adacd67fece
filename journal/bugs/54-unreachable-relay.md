# Bug 54: a relay or candidate with an unreachable address was healthy

**Found by** a model tester, on router processes that were moved without a change of `udp_advertise`.

**Cause.** Only an announcement that was never admitted counted as evidence. A relay sends none, and `reachability = "public"` skipped the dial-back.

**Fix.** `EndpointMonitor` has the replicas of the router's record ping the endpoint in it. A router that is configured as public also runs the
dial-back, which sees a filtering gateway. Both only decide the health.

Two alternatives were rejected. A dial-back to the advertised endpoint could be aimed at a third party, which its protocol rules out. Waiting for the
pings of relay pools takes over 5 minutes in an idle network, so it is either slow or gives false alarms.

**Test.** `AdvertisedEndpointTest.relayWithAnUnreachableEndpointIsUnhealthy`, `PresenceTest.routerThatIsConfiguredAsPublicReportsAFilteringGateway`.

**Cost.** The request type ENDPOINT_CHECK is new, and a relay sends 3 of them per 10 minutes. A router that is configured as public sends the address
queries and dial-back orders that others always did.
