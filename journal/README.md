# Journal

One page per design decision: the problem, the options with their numbers, and what failed. Figures date from the time of
each decision; [docs](../docs) has the current ones. The design decisions come first, then the [measurements](#measurements), the [testing](#testing) and the [bugs](#bugs).

## Directory

- [The publisher counts confirmations itself](publisher-counts-confirmations.md)
- [Counting quorums, and one owner of retries](client-state-machines.md)
- [Catch-up is decided per key](catch-up-per-key.md)
- [When a replica's answer counts](replica-gaps.md)
- [Any restart may be a rollback](restart-as-rollback.md)
- [A late publish does not close a gap](readiness-by-version.md)
- [What random scenarios and a cold start found in the catch-up](catch-up-failures.md)
- [Recovery after many floodfills lose their disks](erased-floodfills.md)
- [Polls while the roster changes](polls-during-changes.md)
- [Removals before the removal delay](early-removals.md)
- [The remaining failed calls](remaining-failed-calls.md)
- [Obsolete versions at replicas and proxies](obsolete-versions.md)
- [One fan-out with tiny replies and pulled attachments](exchange-fan-out.md)
- [The last relay asks the fastest quorum](fastest-quorum.md)
- [What audits, repairs and large stores cost the lookups](side-effects-on-lookups.md)
- [What forms the tail of lookups](lookup-tail.md)
- [Routes of hot keys, and the retry after a withdrawal](slow-tunnel-routes.md)
- [One ephemeral key per tunnel, and smaller requests](query-sessions.md)
- [A last relay must not use a query twice, or late](query-replay.md)
- [A source address proves nothing about a role](sender-authentication.md)
- [Protocol versions](protocol-versions.md)
- [The network document](network-document.md)
- [How a record is flooded](flooding.md)
- [The last relay floods a record itself](relay-floods.md)
- [Rotating routing keys without a peak](rotation.md)
- [Sybils next to a key](sybil-defenses.md)
- [Floods of candidates, and floodfills per prefix](candidate-floods.md)

## Time

- [One network clock, and settings that every poll compares](network-clock.md)
- [No clock deletes a record, and no minority sets the time](shared-clock-errors.md)
- [A majority's clock step](majority-clock-steps.md)
- [Failures after a clock step](after-a-clock-step.md)
- [Storing and stating clock steps](stated-clock-steps.md)
- [Which steps are the network's, and what a step may cost](false-clock-jumps.md)
- [Tolerated clock errors that add up](tolerated-clock-errors.md)

## Service keys

- [Delegated keys, standby hosts and authorized clients](service-keys.md)
- [A restriction that outlives one call](reader-restrictions.md)
- [A client remembers a delegation without a time limit](retired-delegations.md)
- [A withdrawal that needs no knowledge, and one deadline per publish](withdrawal.md)
- [Schedules that show no restart](unlinkable-schedules.md)
- [Ten thousand services on one router](large-hosts.md)
- [Several active hosts of one service](active-hosts.md)
- [Why service keys are not blinded](blinded-keys.md)
- [Claimed terms: the rules, and the model that checks them](claimed-terms.md)
- [A service repairs its own key](key-repair.md)

## Overload

- [One admission controller, and refusal at the origin](admission.md)
- [Admission under overload](overload-admission.md)
- [How many bandwidth classes](bandwidth-classes.md)
- [Surviving a surge of lookups and publishes](surge.md)
- [What a publish costs, and what a failing one may cost](publish-cost.md)
- [Batched attestation](batched-attestation.md)
- [Referrals that steer hot keys](hot-key-referrals.md)
- [Faulty proxies and sudden crowds](proxy-failures.md)
- [A saturated processor must not stay saturated](processor-overload.md)
- [Pacing, and a cold start of all routers](pacing.md)
- [Why 1,000 one-core machines overloaded](saturated-replicas.md)
- [Saturated replicas cannot refer](saturated-hot-keys.md)
- [Starting under load](cold-start.md)
- [Compiler options on one core](compiler-options.md)
- [Calls that ended after 10 s](late-calls.md)
- [Optional work at the start of a surge](start-of-a-surge.md)
- [Refusals after a surge](after-a-surge.md)
- [Lookups that fail as a surge ends](calls-after-a-surge.md)
- [A lookup waits instead of failing](congestion-window.md)
- [The congestion window on real sockets](overload-on-sockets.md)
- [A crash of a tenth of 1,000 hosts](crash-at-full-load.md)
- [Bursts of lookups, and the timeout of a call](lookup-bursts.md)
- [A gateway](gateway.md)
- [A weak read pipelines its attempts](pipelined-attempts.md)
- [Which hedges are worth their load](hedges.md)
- [Every router knows the hot keys](hot-key-list.md)
- [A sudden crowd is reported by its first 32 lookups](sudden-crowds.md)
- [The tail of hot keys: captured groups and the choice of proxies](hot-key-tail.md)
- [A router behind a slow path](slow-paths.md)
- [Large runs of release 0.1.0](release-0.1.0-figures.md)
- [Figures of builds between 0.1.0 and 0.2.0](development-figures.md)
- [Where the time of a call goes](tracing.md)
- [A simulator that runs out of CPU as real machines do](processor-model.md)
- [Publishes and relays under overload](deferred-publishes.md)
- [Why publishes failed in and after surges](store-surges.md)
- [Overlapping publishes, and the builds that they need](overlapping-publishes.md)
- [Pacing repairs](repair-pacing.md)
- [The default bandwidth limit](default-bandwidth.md)

## Membership and presence

- [Agreeing on the floodfill table](membership-agreement.md)
- [Membership within a fixed budget](bounded-membership.md)
- [Who votes, and how long a loss blocks the table](electorate.md)
- [Audits, and the eviction of floodfills that do not serve](audits.md)
- [The size of the replica groups](group-sizes.md)
- [Large tables and large losses (bug 541)](large-tables.md)
- [Floodfills that lack some links](missing-links.md)
- [20,000 routers join at once](mass-join.md)
- [How long an old table may be read](table-expiry.md)
- [Membership and presence: retries, starts and idle cost](membership-upkeep.md)
- [Detecting isolation](isolation-detection.md)
- [Lookups during an even split](even-splits.md)
- [A lookup depends only on its key's replicas](interruptions.md)
- [Spreading tunnels over all relays from the first second](relay-sampling.md)
- [Testing reachability with one socket and no reflection](reachability-test.md)

## Tunnels

- [Cell sizes](tunnel-cells.md)
- [Repairing loss per link, or on a second tunnel](tunnel-retransmission.md)
- [Failing over without learning from lookups](tunnel-failover.md)
- [A side of a partition with one floodfill](second-first-hop.md)
- [Lookups whose attempts all get lost](fast-hedging.md)
- [What tunnels cost when relays are slow](tunnel-upkeep.md)
- [Knowing which floodfills are reachable without revealing who needs them](floodfill-survey.md)
- [Sharing a relay's tunnel table](relay-table.md)
- [One estimator and one health state per tunnel](tunnel-health.md)
- [Avoiding the slowest tunnel of five](slowest-tunnel.md)
- [Lookups on hosts that stall](stalling-hosts.md)
- [Redundancy by the rank of a tunnel](graded-redundancy.md)
- [Repairing loss with half the acknowledgments](link-repair.md)

## Router and command

- [Timers and sockets](event-loop.md)
- [Local storage](local-storage.md)
- [How much a floodfill holds](store-capacity.md)
- [Configuration files](configuration-files.md)
- [The HTTP API and the devnet](http-api-and-devnet.md)
- [What an operator can see of the network](network-visibility.md)
- [Backups without stale replicas](backups.md)
- [Datagrams that wait for ARP](unresolved-neighbors.md)
- [Which addresses a router sends to](destination-addresses.md)
- [Which address a datagram leaves from](source-addresses.md)
- [Routers without IPv4](ipv6-bridges.md)
- [The monthly traffic quota](traffic-quota.md)
- [Authenticating the router to commands](api-authentication.md)
- [Router samples, options and watches for an overlay](overlay-api.md)
- [Health on ordinary hosts](host-faults.md)
- [Erasing a withdrawn key](key-erasure.md)
- [JVM options of the launcher](launcher.md)

## Measurements

- [Where a lookup's time goes](where-the-time-goes.md)
- [CPU per lookup: the baseline, the profile, and a missed target](cpu-per-lookup.md)
- [CPU per lookup with one process per router](cpu-per-process.md)
- [CPU per lookup at Redwater's ratios: a flat profile](cpu-flat-profile.md)
- [The options of a lookup, each by itself](lookup-options.md)
- [Interfaces, memory, joining and a mass crash](interface-timings.md)
- [Runs on real machines](real-machines.md)
- [The first complete run on 1,000 one-core machines](thousand-machines.md)
- [The full-size simulation, and where the design ends](full-size-simulation.md)
- [What the fixes cost together](cost-of-the-fixes.md)

## Testing

- [One driver for sockets, the simulator and many hosts](scenario-driver.md)
- [Starting thousands of routers on one host](setup-pacing.md)
- [A parallel simulator with one result per seed](simulator.md)
- [Histories that fit in memory and cross 1,000 hosts](history-format.md)
- [Telling the machines' delay from the protocol's](run-instruments.md)
- [What the history checker may know](history-checker.md)
- [What random scenarios found](random-scenarios.md)
- [Tests that do not depend on one timing](unpinned-tests.md)
- [Random scenarios with shared clock steps, rollbacks and retired keys](shared-fault-patterns.md)
- [A checker that fails every wrong answer](stricter-checker.md)
- [Fuzzing the parsers and a running network](fuzzing.md)
- [An independent check of the four promises](independent-check.md)
- [An independent check of the membership budget](bounded-membership-check.md)
- [Review of replaced tests and of the checker's excuses](replaced-tests.md)
- [Keeping CI's result a function of the commit](intermittent-tests.md)
- [Repeated runs of the suites with real processes](repeated-suites.md)
- [Testing an upgrade on the files of release 0.1.0](upgrade-fixture.md)
- [An independent check of the release](release-check.md)
- [Random histories of the hosting code](hosting-model.md)
- [Checks as strict as the promises](narrower-excuses.md)

## Bugs

- [One page per bug](bugs/README.md)
- [Changes and fixes since 0.1.0](changes-since-0.1.0.md)
