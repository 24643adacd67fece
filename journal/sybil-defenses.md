# Sybils next to a key

Current figures are in [the threat model](../docs/threat-model.md). Runs here are of the tests' `AttackScenario`, about 3,600
lookups each, and single runs unless a count is given.

## Each attack without its defense

Defenses were removed by uncommitted patches. An aged Sybil is a fresh one without probation.

| Removed | Attack | Result | With the defense |
|---|---|---|---|
| The read quorum: the first answer wins | 3 aged, `not_found` | 20% failed | 0 |
| | 3 aged, `stale` | 1.0% failed, 5.9% stale | 0 |
| Seniors | 3 aged, or 60 fresh; `not_found` or `stale` | 0: the quorum or probation suffices | 0 |
| Seniors | 8 aged, `drop` | all failed | 0 |
| Seniors and probation | 60, `not_found` | all failed | 0 |
| | 60, `stale` | 2.9% failed, 84% stale | 0 |
| Rotation | 8 senior, `not_found` | all failed | 33% failed, with a rotation after a third of the run |

## Latency with aged Sybils

The target is a p99 under 3 s. The first version missed it.

| Change, cumulative | 8 `mixed` | 8 `forge` | 60 `mixed` | 60 `forge` |
|---|---|---|---|---|
| None | 5.5 s, 1 failed | 3.0 s | | |
| One replica's `BUSY` does not delay the retry; attempts for seniors only; proxies merged meanwhile | 5.6 s | 4.6 s | 7.2 s, 2 failed | 7.4 s, 3 failed |
| Finish on the senior quorum once 3 of the closest have failed; only a senior's referral leads to proxies | 2.3 s | 1.7 s | 2.4 s | 1.5 s |

We first blamed the 2 s of `retry_after`. But each Sybil could also buy a round trip with a timeout or a new claim, and one
false referral sent a lookup through three proxy attempts. The changes within a row were not measured separately.

The shortcut has a price. If 3 of the closest group fail in two responses, the result rests on 5 seniors, and is wrong if
all five are hostile or lack the version. It is marked unconfirmed.

A last relay fetches at most 4 attachments, so Sybils that answer first could displace the record in every attempt. This was
found by reading, not by the matrix. `HostileClosestGroupTest` ends `UNAVAILABLE` without the attempts for seniors only.

## A further defense, kept: no result without 3 seniors

R6 accepted silence reported by two last relays. Two relays that collude with 8 aged Sybils could thus overrule all
seniors, for a reader and, worse, for the publisher. Now nothing is saved or reported absent without f + 1 seniors, and a
record found without them is returned only at the timeout, after every tunnel has been tried. Nine runs, 32,226 lookups a cell:

| Hostile relays | Without the rule | With it |
|---|---|---|
| 5% | 0 wrong | 0 wrong |
| 20% | 60 false `NOT_FOUND`, 1,405 stale; worst p99 2.2 s | 0 failed, 0 stale; worst p99 3.2 s |

Earlier series of the same runs, on older commits: without the rule, 27 stale at 5%, and 86 false `NOT_FOUND`, 16 other
failures and 305 stale at 20%; with it, 24 and then 4 failures at 20%, none a false answer. Without Sybils, 43 of 21,562
lookups failed in the first series at 20%. We attribute those failures to pools whose 4 last relays were all hostile, but
did not trace them.

The cost: a key with 6 of its 8 seniors silent takes 9.3 s to look up and is not reported saved. With 5% silent that is 4
keys in 10 million (calculated); with a third cut off, 2%.

These runs also found a defect. A failing publish is retried within 2 s, which kept its pool open, so two hostile last relays
stayed until the record expired: 544 and 899 lookups failed in two of three runs at 20%. Service tunnels now live 5 to 7 s,
and none fails.

## A further defense, not built: positions bound to address prefixes

Eight senior identities on one host take a key completely. If a position were the hash of a verified prefix, an attacker
could only choose among its prefixes. A model with independent uniform positions, 2,500 honest floodfills, 833 of them senior,
a senior attacker in every prefix, and 100,000 keys:

| Attacker's prefixes | Keys with 5 of the closest and 2 witnesses | With all 8 and all 4 |
|---|---|---|
| 16 | 0 | 0 |
| 256 | 0.03% | 0 |
| 1,024 | 5.2% | 0.003% |
| 4,096 | 64% | 2.2% |
| 16,384 | 99% | 32% |

That is a large gain against a small attacker, but only if age is bound to the prefix too. We promise that an address change
keeps a floodfill's age, so 8 senior identities could move to rented addresses for any key on any day, whereas today each
set serves one key for one day and is chosen months ahead. Binding age would bar volunteers with changing addresses from
seniority. Honest floodfills of one provider would also share a position, and fail together. We did not measure those costs.

Established floodfills have since been [limited per prefix](candidate-floods.md).

## Errors in the tests

- Three cases with 60 Sybils failed 6% of their lookups, and 8 senior Sybils failed only 90%. The testbed gave aged Sybils an
  activation time from each router's own clock, so no entry had a majority and late routers never listed them. A test now
  requires the senior attack to fail every lookup.
- The p99 with fresh Sybils was compared with a run that also lacked the rotation, and so had other replicas; one case was at
  1.17 against the limit of 1.15. With the same events on both sides the 64 ratios are 0.88 to 1.13, with a mean of 1.00
  (1.03 for 60 Sybils). The limit was not changed, and is close to that noise.
- A separate check of that change ran the 32 fresh cases with a rotation against both references, on a later commit. The
  reference with the rotation is 0.98 times the one without on average, and higher in 14 cases, so the limit is no looser. The
  ratios have a mean of 0.99 instead of 0.98, a standard deviation of 0.06 instead of 0.08, and a maximum of 1.08 instead of
  1.15. The other 32 cases have the same reference as before.

## On real sockets

`sybil.toml` on one 32-core machine, commit `fc5028d`: 0 of 479,479 lookups failed, and there was no violation or stale answer. The
targets' p99 was 964, 952 and 891 ms with fresh Sybils, and 1,221, 949 and 2,705 ms with aged ones. 53 of 23,921 publishes failed.
On one-core machines, however, the arrival of fresh Sybils started a lasting overload ([real-machines.md](real-machines.md)).

## The test of fresh Sybils measured noise

The matrix limits the p99 with fresh Sybils to 1.15 times the p99 without. After unrelated changes one case gave 1.19. All 64 ratios
then lay symmetrically between 0.85 and 1.19: with 3,600 lookups a p99 rests on 36 of them, so the limit was two standard
deviations away, and most changes would have failed some case. The ratio is now taken at five times the lookup rate, with the same
limit, seeds and duration. Its mean is 1.000, its standard deviation 0.029 and its maximum 1.084. The checks of the answers still
run on the original workload.

## Measured attacks

All figures are from the [simulator](../docs/simulator.md) with stand-in cryptography, links of 20 to 200 ms and 0.5% loss. It runs
in virtual time, so they do not depend on the hardware. *Failed* is any result but `FOUND`. The figures were recorded in commits `cff56d5` and
`762c0fa`, before the congestion window and the hedge budget, so today's tails may differ. [The page of figures](development-figures.md#real-machines) has a later run with Sybils on real machines.

### Sybils

`./netdb scenario simulate scenarios/sybil.toml --out DIR` has 4,000 routers and 400 floodfills, 5% of them silent:

| Target's rank | Its 20 Sybils | Lookups | Failed | Stale | p99 |
|---|---|---|---|---|---|
| 1, 10, 100 | fresh, `mixed` | 32,292 | 0 | 0 | 774, 828, 882 ms |
| 2 | aged, `stale` | 14,523 | 0 | 0 | 1,222 ms |
| 20 | aged, `not_found` | 1,438 | 0 | 0 | 779 ms |
| 200 | aged, `mixed` | 142 | 0 | 0 | 2,150 ms |

The remaining tables use the tests' `AttackScenario`: 60 floodfills, 120 relays and 40 more that join after the attackers,
and about 3,600 lookups of one service per run. Without attackers its p99 is 0.9 to 1.1 s.

`.ci/suites/sybil-matrix` runs 3, 5, 8 and 60 Sybils in the 8 modes from `drop` to `mixed`, fresh and aged, aimed at the current routing key or at
the next. None of its 460,056 lookups fails or is stale. Fresh Sybils leave the p99 at 1.00 times its value on average (0.93
to 1.08 in single runs). The highest p99 with aged ones:

| Mode | 3 Sybils | 5 | 8 | 60 |
|---|---|---|---|---|
| `not_found`, `ack_and_drop` | 1.1 s | 1.0 s | 1.0 s | 1.0 s |
| `stale` | 1.3 s | 1.4 s | 1.3 s | 1.4 s |
| `busy` | 1.2 s | 1.6 s | 1.6 s | 1.6 s |
| `forge` | 1.7 s | 1.7 s | 1.7 s | 1.6 s |
| `drop`, `stall` | 1.3 s | 2.6 s | 2.5 s | 2.6 s |
| `mixed` | 1.8 s | 2.2 s | 2.6 s | 2.4 s |

With aged Sybils in mode `busy` no publish returns `SAVED`, so those runs show that the record is found, not that it is the newest.

### Sybils as old as the seniors

One run per cell, with `age = "330d"`. The wrong answers are marked `confirmed`.

| Mode | 3 Sybils | 5 | 8 |
|---|---|---|---|
| `not_found` | none failed | 0.14% failed | all failed |
| `stale` | none failed or stale | 0.06% failed, 0.06% stale | 2.6% failed, 85% stale |
| `drop` | none failed | none failed | all failed |

### Hostile relays

| Behavior | Lookups per cell | 5% of the relays | 20% of the relays |
|---|---|---|---|
| Discard all traffic, or all responses | 21,000 | none failed, p99 1.2 s | none failed, p99 2.0 s |
| As last relays, report every floodfill as silent or busy | 21,000 | none failed, p99 1.1 s | none failed, p99 1.2 s |
| As last relays, forward to 8 aged Sybils only | 32,000 | none failed, p99 1.9 s | none failed, p99 3.2 s |
| Tunnels in use with both ends hostile, in the last row's runs | | 3 of 3,534 (0.08%) | 152 of 4,048 (3.8%) |

No lookup was stale, and each p99 is the worst run's. A client is still cut off, or served a stale and unconfirmed record,
while the 4 tunnels that it tries all end at such last relays. That is about p⁴ of the lookups (0.16% at 20%), for up to 12 minutes, because
the result of a lookup never rebuilds a tunnel (R12). Only a last relay that also [fails a ping](../docs/protocol/tunnels.md#disconnected-last-relays) of random floodfills is replaced.

### Fast relays

A client does not start on the slowest of its 5 tunnels. Any tunnel is then the first with a probability of at most 1/4 instead of 1/5, so fast
relays gain at most a factor of 1.25. Delays cause no further build, and so no further draw of relays. Services avoid no tunnel.

Here the tunnel code runs alone in virtual time, with 100 relays. Links of hostile relays take 2 ms, and all others 20 to 200 ms.

| Hostile relays | Hostile position | Of 500,000 tunnels built | Of 100,000 first tunnels | Factor |
|---|---|---|---|---|
| 5% | Last relay; both ends | 5.01%; 0.197% | 6.13%; 0.237% | 1.22; 1.20 |
| 20% | Last relay; both ends | 20.0%; 3.78% | 23.8%; 4.74% | 1.19; 1.25 |

If honest relays also stall, and hostile ones never do, a fifth of the relays end 1.25 times their share of the requests, and 1.04 times without the rule
(8,000 pools; standard error 0.02). `SlowestTunnelTest` repeats the table at a small size.

The factor applies on top of timeouts and refusals, which move a client off its tunnel whether a relay causes them on purpose or by its load. On simulated
hosts near saturation, these gave the relays that stall least up to 1.13 as last relays, and 1.19 at both ends.
Relays also see whether a tunnel is in its pool's slowest [quartile](../docs/protocol/tunnels.md#pools-and-paths), and a last relay can infer the quartile from the routes of hot keys.

### False announcements

100,000 signed announcements that never answer, backdate their age or claim honest addresses change no table and fail none
of 1,000 lookups, with all 32 routers in one 256 MB heap (`AnnouncementFloodTest`). `HostileMembershipTest` covers false
reports of departures, and `BootstrapTest` a lying seed.

Candidates that do answer compete for 32 admissions per 10 s [by prefix](../docs/protocol/membership.md#joining). Beside 30,000 of them, none of 50 floodfills sends over 50 KB in a second (`CandidateFloodTest`, one run each with
100, 3,750 and 30,000 prefixes). A volunteer in another prefix waits 0.4 s per prefix on average before its probation starts (calculated).

## Other attacks and their defenses

| Attack | Defense | Limit |
|---|---|---|
| A client copies records through a tunnel that ends at a floodfill, or from a floodfill's spoofed address | Replication and attestation requests need a floodfill's [key](../docs/protocol/exchange.md#senders). | Any floodfill of the table can still send them. |
| One source floods a floodfill with small queries, to fill its replay filter | The excess gets `BUSY`, heaviest sources first, so the [filter](../docs/protocol/exchange.md#replay) is never overfilled. | |
| The fastest replicas offer an invalid record, or never send theirs | Retries [pull from other replicas](../docs/protocol/directory.md#lookup), and a response omits the largest attachments first. | Each such replica can add an attempt to a lookup. |
| Router records of other keys claim a relay's contact | A relay is [pooled](../docs/protocol/presence.md#relay-samples) only if it answers a ping with the record's router key, and unverified records displace none. | Many records that never answer delay the entry of new relays. |
| A minority of the floodfills serves false rosters slowly | Downloads have a timeout, after which a wider poll follows. | A poll can download up to 9.4 MB per false roster. |
| Floodfills stay silent, to block changes of the table | Reads and saves continue in the current table. | A third of the [electorate](../docs/protocol/membership.md#electorate), which excludes newcomers, if at least 4 or half, block admissions as well as removals. Those that confirm no removal count as silent for it ([membership](../docs/protocol/membership.md#limits)). |
| A holder of a founder's roster backup alters it | The backup has the founder's MAC. | A former member can offer an old one to an erased founder, which delays or blocks it if no newer one arrives. |
| A floodfill makes its peers scan their stores, or fills a last relay's memory with attachments | Each peer has a [budget of scans](../docs/protocol/directory.md#reconciliation), and relayed requests [hold at most 16 MiB](../docs/protocol/exchange.md#the-fan-out) of replies. | The relay refuses requests meanwhile. |
| A host answers for a floodfill or a relay with `BUSY`, which is not authenticated | It counts toward no quorum, and admits no candidate or relay. | Whoever receives at a member's address can keep that member listed, and a pooled relay pooled. |
| Floodfills have, or claim, a wrong time | No clock deletes a record, and only a majority [sets the time](../docs/protocol/time.md#verification). | A majority can make calls fail, and see the [known violations](../docs/guarantees.md#wrong-answers). |
| An operator's update, other router or standby has no list of clients, or an old one | It is rejected, and a standby is unhealthy and does not publish (R16). | A router that never hosted the service knows no restriction after a lapse if floodfills have evicted or lost its last record, which they keep as a [retirement](../docs/threat-model.md#stolen-keys). See [the other limits](../docs/services.md#what-a-host-cannot-know). |
| A service's owner copies another service's client slots into its record, to see which of its clients open them | Slots are bound to their service's key. | An envelope of the earlier, unbound format still opens wherever it is copied. Clients that use one key per service are not affected. |

## What each party learns in detail

| Party | Learns | Does not learn |
|---|---|---|
| First hop | The origin's address and the middle relay. Times and size classes of cells, hence lookups against stores, found against missing, and that the origin hosts services and when they republish or check their records. | Keys, replicas, records, the last relay. |
| Middle relay | Its two neighbors; times and size classes. | The origin, keys, replicas. |
| Last relay | The replicas of each request, which narrow the routing key down to a few hundred parts of the key space. With a service's address it can guess that a request is for that service. That all requests of a tunnel are one identity's. Whether the record exists, and its size: once per replica, and only until the queries [expire](../docs/protocol/exchange.md#replay). | The origin, the routing key, versions, records. |
| Replica | The routing key and time of each lookup, hence popularity, and the last relay. By its ephemeral key, which requests came through one tunnel in its 8 to 12 minutes, also across colluding replicas. The last relay alone would mix them with about two other tunnels'. [Which tunnels are one identity's](../docs/threat-model.md#linking-tunnels). A record's public key, rank, times and size, so all its future routing keys. A delegation's key and dates. The last record of a delegated or withdrawn service, without a time limit. Router records in full. | The origin of a lookup or of a service's store. A service's address, entry points and clients, which are encrypted. |
| [Proxy](../docs/protocol/attestation.md) | What a replica learns from lookups, the record, and the version that the same tunnel last fetched. | The same. |
| Any floodfill or seed | The addresses of routers that poll or [ping](../docs/protocol/tunnels.md#survey-of-floodfills) it, at times that no identity influences, and the 3 relays that it adds to their samples. | What they look up or host. |
| Source of an application's [sample](../docs/overlay.md#router-samples) | The 8 records that it sent, and the last relay. | The origin, the filter, the routers chosen, or any identity, since each sample has its own tunnels. |
| Holder of a service's address | Its publish times. Its entry points, unless it [admits only some clients](../docs/services.md#authorize-clients); then their number, rounded up to 16. | Its host. Who its clients are, even if it is one of them or has their public keys. |
| Observer of one router | That it runs netdb, its peers, and what its first hops learn. Datagram types are in clear. | Keys and records. |
| First hop with the last relay or a replica; observer of both | By timing: which address made which request. | |

## The bound on one address prefix

One address prefix (IPv4 /16, IPv6 /32) gains 8 floodfills per probation, [up to](../docs/protocol/membership.md#joining) a 24th of the table or 16. From 384 floodfills on, that is at most an
eighth of the seniors. The bound holds when a floodfill enters the prefix, also by an address change; no one is removed if the table shrinks later. A former member counts for as long as it keeps its age.
So one host still suffices for the first four rows, but among 2,500 floodfills it has only 104 identities at a time. A majority takes over 12 prefixes (calculated).

## Remaining effects of other attacks

- Any floodfill of the table can copy records through replication requests.
- Each replica that offers an invalid record can add an attempt to a lookup, and each false roster can cost a poll 9.4 MB. A floodfill that fills a last relay's 16 MiB for replies makes it refuse requests meanwhile.
- Router records that never answer delay the entry of new relays, and floods of candidates delay that of volunteers.
- A silent third of the [electorate](../docs/protocol/membership.md#electorate), if at least 4 or half, blocks admissions and removals. Reads and saves continue in the current table.
- A former member can delay or block an erased founder with an old roster backup, if no newer one arrives.
- `BUSY` is not authenticated, so whoever receives at the address of a member or a pooled relay can keep it listed.
- A majority of floodfills with a wrong time can make calls fail, and cause [wrong answers](../docs/guarantees.md#wrong-answers).
- A router that never hosted a private service [may know no restriction](../docs/services.md#what-a-host-cannot-know) after a lapse, if the floodfills have lost its last record.
- A client envelope of the earlier format opens wherever it is copied, so another service's owner can recognize clients that use one key for both.

## Summary of the measured attacks

`.ci/suites/sybil-matrix` places 3 to 60 fresh or aged Sybils next to one key, in 8 hostile modes. No lookup failed or was stale. Fresh Sybils left the p99 at about 1 s, and aged ones raised it to at most 2.6 s.
Aged Sybils that answer `BUSY` prevent every `SAVED`, so those runs show only that the record is found.

With 3 such Sybils no lookup failed, with 5 up to 0.14% failed or were stale, and with 8 nearly all. The wrong answers are marked `confirmed`.

With 20% hostile relays no lookup failed, and the p99 was at most 3.2 s. A client is still cut off, or served a stale and unconfirmed record, while the 4 tunnels that it tries all end at hostile last relays.
With a share p of those, that is about p⁴ of the lookups, for up to 12 minutes, because the result of a lookup never rebuilds a tunnel (R12).

A client does not start on the slowest of its 5 tunnels, so fast hostile relays gain at most a factor of 1.25 in their share of its requests. Services avoid no tunnel.
Timeouts and refusals also move a client off its tunnel, which added a factor of up to 1.19 on hosts near saturation.
Relays see whether a tunnel is in its pool's slowest [quartile](../docs/protocol/tunnels.md#pools-and-paths), and a last relay can infer the quartile from the routes of hot keys.

## Undefended attacks in detail

- Timing analysis by anyone who sees both ends of a tunnel. There is no cover traffic and no mixing.
- An attacker who prepares senior identities for a chosen service and day, or who gains a majority of the floodfills or
  seeds. [Membership](../docs/protocol/membership.md#limits) lists what a smaller share of liars can do.
- Later relays that break tunnels on purpose. Two such tunnels on one first hop move its traffic to a standby, which then sees the
  origin too. To get a sticky hop replaced they must keep it down for 60 s.
- A floodfill that is both a first hop and, through another tunnel, a replica or last relay. It can correlate the two by timing.
  A router uses floodfills as first hops only if no other relay works. If it reaches only one, that floodfill can steer the choice of the other first hop.
- A floodfill that keeps requesting catch-ups from a key's replicas. It blocks the publishes of a router whose round trips exceed about 2.5 s.
- A hot key whose [proxies](../docs/protocol/attestation.md#limits) all fail, as far as its lookups exceed what its replicas can answer.
- Four of the five floodfills of one poll that list a key as hot for that router alone, in their votes or by a push at a time of their choice. Their proxies or the key's replicas can then recognize its lookups of that key until its next poll. With 20% hostile floodfills that is 0.7% of the polls (calculated). A hostile witness of the key can do the same if it observes whom the router polls, with a notice that expires before it spreads. The list also shows everyone which routing keys are popular, and when a crowd begins.
- A last relay that picks hostile ones among the 5 proxies of a first attempt. With two, it chooses which 5 seniors answer, so the lookup may miss an unconfirmed save.
- Anyone who imitates [sudden crowds](../docs/protocol/attestation.md#sudden-crowds). That sends a few keys' lookups through proxies, costs about as many datagrams as the polls, and can leave no push for a real crowd. It changes no answer.
- Congestion as a side channel. A router's identities share its processor and uplink, and a congestion window and a budget of builds while it is busy.
- A floodfill that sends its own routers in an application's sample. It gets at most its share, but that is all of the result if no other source has a match. A last relay can discard the replies of a quarter of the sources, or by stalling of almost half.
- An owner that passes a peer a version which it has saved nowhere. If the peer [verifies](../docs/overlay.md#records-from-peers) it and then restarts, colluding replicas can recognize that identity's repeated queries.
- Recognizing a watch. Its lookups recur shortly before the record expires, so a first hop that holds the address can guess the service from their times.
- Router options that identify or mislead. They are public, and only their owner vouches for them.
- What the bridge of a router that has only IPv6 can see and do; see [its limits](../docs/protocol/ipv6.md#limits).
- Relay Sybils. Relays serve no probation; they are limited only per address prefix.
- Correlating a service's downtime with that of a router, whose record is public.
- Blocking. The list of floodfills is public, and the protocol is not disguised.
- Floods that fill a router's downlink. [Overload](../docs/overload.md) covers what does reach it.
- A stolen master key or router key, and a retired key whose thief [fills the replicas' space for retirements](../docs/threat-model.md#stolen-keys).
- A former replica that follows a service across rotations, or aims Sybils at it. Service keys are [not blinded](blinded-keys.md).
- Later theft of a floodfill's key, which decrypts recorded queries to it, and its own direct queries. Only tunnel cells are forward secret.
