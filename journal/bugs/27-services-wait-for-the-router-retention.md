# Bug 27: replicas without a source blocked services for the routers' retention

**Found by** model testers, on router processes.

**How it showed.** Of 8 floodfills, 5 restarted without `records.db` and a sixth stayed down. A new service's first publish still failed after 870 s, although
every service record that the replicas could lack had expired after 13 minutes. By the code it failed for 68 minutes. The remedy of `docs/services.md`, a
publish with `--widen-readers`, was `UNAVAILABLE` too.

**Cause.** A gap ended after the service retention only for a key that the replica held, because a routing key does not show the type of its record. A first
publish stores nothing before its lookup succeeds, and that lookup was refused because nothing was stored.

**Fix.** After the service retention, a replica that holds no record answers *for services only*. The reader knows what it looks up, and counts that answer only
for a service. The flag is the first bit of the answer, which was always set, so no message grows and attestations sign it.

**The remedy** stays deleted from the documents. No version of a service may close a gap: an absent replica can hold a higher one, of a later delegation or of a
change of readers.

**Rejected without a trial.** The type in the query would tell replicas whether a missing key is a service's. Dating the gaps of a removal from the start of the
silence gives a false `NOT_FOUND` if the silent replicas kept saving behind a partition. So a removal still starts the 13 minutes again.

**Tests.** `MembershipChangeTest.replicasWithoutASourceAnswerForAServiceAfterTheServiceRetention`, and
`CatchUpTest.successorsWithoutASourceTakeANewServiceButDenyNoRouterAfterTheServiceRetention`.

**On router processes**, with a retention of 140 s, the same fault ended for existing and new services together, 206 s after it began. That includes the time until the
absent floodfill's removal. One run.

**Cost.** A change of the wire protocol. The floodfills stay unhealthy for the router retention, because they cannot answer for absent routers.
