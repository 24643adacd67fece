# The options of a lookup, each by itself

**Problem.** On `peak.toml` the p99 was about 1.27 times the floor on sockets, against a target of 1.25, and most
constants of a lookup had only been calculated.

## Method

`peak.toml` at a quarter of its size in the simulator: 1,000 routers, 100 floodfills, 6,000 services and 1,600 lookups a
second for 60 s. The floor's p50 is 442 ms and its p99 675 ms. Costs are per lookup and include all upkeep; X25519 counts key
generations and agreements on all routers. Each cell gives seed 1, then seed 2. No run had a violation or a failed lookup.

The variants are in commit `fd6897f`, which the next commit reverts. `-Dnetdb.variant.NAME=VALUE` selects one, and
`VariantComparison` runs many in one JVM. They were measured a few unrelated commits before that one. Such commits
moved the starting point's p99 by 4 ms, so differences under 10 ms mean little.

## Results

| Variant | Property | p50, ms | p99 over floor | p99.9, ms | Bytes | Datagrams | X25519 |
|---|---|---|---|---|---|---|---|
| Starting point |  | 481 / 482 | 1.179 / 1.141 | 1,056 / 1,066 | 7,505 / 7,057 | 32.3 / 31.3 | 20.7 / 20.2 |
| 6 first queries | `firstQueries=6` | 498 / 500 | 1.225 / 1.225 | 1,084 / 1,083 | 7,457 / 7,103 | 31.2 / 30.7 | 20.1 / 19.9 |
| 8 first queries | `firstQueries=8` | 472 / 472 | 1.157 / 1.111 | 1,042 / 1,074 | 7,676 / 7,229 | 34.1 / 33.1 | 21.6 / 21.1 |
| 4 first witnesses | `firstWitnesses=4` | 476 / 479 | 1.130 / 1.138 | 1,022 / 1,073 | 7,598 / 7,302 | 33.3 / 33.0 | 21.1 / 21.0 |
| Only the client hedges | `relayHedge=0` | 479 / 473 | 1.778 / 1.524 | 1,461 / 1,392 | 7,468 / 7,081 | 33.0 / 31.8 | 19.5 / 18.6 |
| Only the last relay hedges | `clientHedgeMillis=3000` | 480 / 482 | 1.181 / 1.139 | 1,300 / 3,682 | 7,313 / 6,934 | 31.5 / 30.8 | 20.0 / 19.8 |
| The client hedges 150 ms sooner | `clientHedgeMillis=200` | 480 / 481 | 1.182 / 1.133 | 990 / 982 | 7,923 / 7,397 | 34.1 / 32.8 | 22.0 / 21.2 |
| **(a) The relay hedges after 2 deviations, not 4** | `hedgeDeviations=2` | 483 / 484 | 1.144 / 1.121 | 980 / 1,017 | 7,482 / 7,093 | 32.6 / 31.8 | 20.6 / 20.3 |
| Two tunnels at once, no link acknowledgments | `linkRetransmission=0`, `secondTunnel=1` | 411 / 410 | 0.960 / 0.911 | 1,203 / 1,139 | 13,546 / 12,833 | 48.9 / 47.7 | 38.4 / 37.9 |
| **(b) Long links acknowledge after 10 ms, not 60** | `longLinkAckMillis=10` | 480 / 481 | 1.151 / 1.089 | 958 / 969 | 7,486 / 7,035 | 33.0 / 31.9 | 20.5 / 20.0 |
| One cell per answer | `cellPerAnswer=1` | 484 / 486 | 1.219 / 1.201 | 1,095 / 1,072 | 13,229 / 12,665 | 50.7 / 49.3 | 20.8 / 20.3 |
| Body pulled from two replicas | `parallelPulls=2` | 480 / 480 | 1.167 / 1.120 | 1,067 / 1,073 | 7,891 / 7,426 | 33.3 / 32.3 | 20.6 / 20.1 |
| Body from a replica chosen in advance | `chosenBody=1` | 490 / 500 | 1.207 / 1.179 | 1,099 / 988 | 7,540 / 7,093 | 31.8 / 30.8 | 20.7 / 20.2 |
| **(c) A pull is late by its target's round trip** | `pullTimeoutPerTarget=1` | 480 / 480 | 1.166 / 1.124 | 1,031 / 1,055 | 7,477 / 7,038 | 32.2 / 31.2 | 20.6 / 20.1 |
| One cell size | `cellSizes=1232` | 481 / 482 | 1.179 / 1.141 | 1,056 / 1,066 | 11,727 / 11,371 | 32.3 / 31.3 | 20.7 / 20.2 |
| Three cell sizes | `cellSizes=48:544:1232` | 481 / 482 | 1.179 / 1.141 | 1,056 / 1,066 | 8,465 / 7,859 | 32.3 / 31.3 | 20.7 / 20.2 |
| (b) and (c) |  | 479 / 478 | 1.135 / 1.084 | 987 / 951 | 7,456 / 7,009 | 32.8 / 31.8 | 20.4 / 19.9 |
| **(a), (b) and (c)** |  | 484 / 482 | 1.104 / 1.078 | 983 / 897 | 7,451 / 7,055 | 33.1 / 32.4 | 20.4 / 20.1 |
| (b) and (c), 8 queries and 4 witnesses |  | 464 / 464 | 1.056 / 1.055 | 895 / 906 | 7,714 / 7,399 | 35.7 / 35.3 | 21.8 / 21.7 |

- When only the client hedges, the relay has no spares and retransmits nothing. When only the relay does, the client
  still retries 3 s late, or a dead tunnel would fail the lookup.
- The replica chosen in advance gets its best case: it sends the body unasked, which violates R13, and the relay pulls
  from another if it is late. It still loses, because it is often not among the fastest five.
- Without any retransmission or second tunnel the p99 is 1.83 times the floor: see
  [tunnel-retransmission.md](tunnel-retransmission.md).

## Choice

**(a), (b) and (c) are kept.** They change only timers, so no quorum changes and no router learns more. Together they
cost one datagram, and neither bytes nor key agreements. As committed, (a) keeps 4 deviations up to 40 ms, because the
simulator has no jitter and so cannot show what 2 would cost on loopback.

| Check | Before | As committed |
|---|---|---|
| p99 over the floor, seeds 1 and 2 | 1.179 / 1.141 | 1.090 / 1.074 |
| Seed 3, not used for tuning | 1.298, 8,160 bytes | 1.191, 7,737 bytes; the three properties alone give 1.205 |
| `i2pd-parity.toml` in the simulator, 15 s | 7,694 bytes, 23.7 datagrams | the same |

The gain on sockets was not measured here.

**Asking all 8 and all 4 witnesses** is the next step if the tail matters more than CPU: 20 to 53 ms off the p99 and 15 ms
off the median, for 8% more X25519 operations and 3 datagrams. It is not kept because the CPU target is the harder one. The last relay also
recognizes a first attempt by its spares when replicas are overloaded, and would need a flag instead.

**Two tunnels** beat the floor, which is that of one tunnel, but cost 1.8 times the bytes and show the targets of every
lookup to two last relays. **Fewer cell sizes** hide more, but three already miss the 8 KB target on one seed.

## Resumed sessions

`resume=1` keeps one key pair per origin and caches each agreement at both ends. That is not a secure protocol; it is the
upper bound of what one could save. Real cryptography in the simulator, so without the kernel's share: 250 routers, 40
floodfills, 400 lookups a second, JDK 25, three interleaved runs each on a loaded machine.

| | X25519 per lookup | Thread CPU per lookup, µs |
|---|---|---|
| A key agreement per query | 20.3 | 1,572, 1,316, 1,396 |
| Resumed | 0.4 | 650, 568, 518 |

Unlinkability costs about 0.8 ms per lookup, 59% of the CPU time outside the kernel. Resumption is not kept, because a
floodfill could link all lookups of one origin. Among 2,500 floodfills it would also save less than among 40.

## Wrong guesses

- A second pull was expected to be the remedy for lost pulls. Timing the first by its own target gains as much, and
  saves 400 bytes.
- The acknowledgment delay was treated as one trade-off for all links. On a long link a response rarely returns in time
  to carry the acknowledgment, so waiting bought almost nothing there.
- The closest group was thought to set the tail. On seed 1 the fourth witness gains twice as much as the eighth query.

Every row above was built and run. Only calculated: a body from every replica ([exchange-fan-out.md](exchange-fan-out.md)).
Not tried: resumption with single-use tickets, which the floodfill that issued them could still link.
