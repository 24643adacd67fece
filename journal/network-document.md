# The network document

**Problem.** A changed parameter needed a restart of all routers, and one with the old file refused every call. A network file's seeds aged until nobody could join with it
([bug 29](bugs/29-lost-founders.md)). [The formats and rules](../docs/protocol/document.md) are in the manual.

## Changing placement

| Option | Operators | Load | Result |
|---|---|---|---|
| Three documents: write both placements, read the new one, drop the old one | Three rounds of signatures, each timed by hand | Twice the stores for two retentions | Not built. Every comparison of epochs would need two schedules. |
| One document, all keys rotate at its time | One round | Up to three epochs per publish for one lifetime | Not built. It needs no history. |
| **One document, each key keeps its epoch until its next new rotation** | One round | None | Chosen. Epoch numbers depend on all earlier changes, so a document lists them: 48 bytes each. |

R3 already stores a record in every epoch of its life, so a change that all routers know one retention ahead is an ordinary rotation. The work was in making "all know" safe.

A shortened lifetime that applied at once would let a version expire before its predecessor, which R2 assumes never happens. Records therefore expire no earlier than the last ones of the former lifetime.
One function of the publish time then gives signing, validation, placement and retention.

## The model

`ParameterChangeModelTest` runs the production `ChangeGuard`, epochs and lifetimes in 14,976 histories: three changes, submitted early, late or after their time, dropped by a second document, with splits, failed downloads,
isolations, restarts, erased disks and clock offsets. It was written before the rule was connected to polls.

| Variant | Wrong read |
|---|---|
| All rules | None, and all routers resume |
| Votes count whatever their schedule | Yes: a router whose downloads fail reads the old epoch |
| No refusal interval | Yes: a late document hides saved records |
| A change settles during a split | Yes: the other side saves under the old epochs |

Wrong guesses:

- The first design only checked the time at the submission. A split just after it keeps the document from a side that still serves, so each router needs its own evidence.
- Postponing a late change instead of refusing calls needs agreement on the new time, which the membership protocol does not have.
- Adding the due changes to the poll's settings checksum was the smallest change. A router whose clock is years behind would then fail every poll, and never learn the time.
- The model's first run gave wrong reads: after a second document had dropped a change too late, a router with an erased disk saw no difference, and did not refuse. The model had let it read without replicas. Those remember the
  dropped change and refuse, so the model now requires them. If most floodfills lose their disks in that interval, they have lost the records too.
- A longer lifetime would have revived an expired majority lease. The lease takes the shortest retention since its renewal. A shorter one ended the lease and the majority's wait at the same instant, so that wait takes the longest recent retention.
- A network file with other operator keys drops the signed changes, and with them the epoch numbers, although none of its values differs. That now starts a migration.

## Measured

One run each. No call failed and no answer was wrong.

| Run | Changes | Lookups | Publishes |
|---|---|---|---|
| `scenarios/parameter-change.toml`: 80 floodfills, with restarts, erased disks and joins | Two, of rotation and lifetimes | 126,036 | 13,725 |
| 600 floodfills, of which 5% drop directory requests, and no other fault. The document is submitted 8 s before its deadline. | One | 34,637 | 3,816 |
| `NetworkDocumentIT`: 8 processes that have adopted the keys one by one, of which one misses the transition | One | 551 | 567 |

The IT first failed before its document was due, and the relay that it stops was wrongly blamed. With lifetimes of 25 s, the majority lease turned read-only before a floodfill's first renewal. The lease now lasts at least 80 s.

`netdb document create` and `sign` take 0.55 to 0.76 s with a file without documents, and 1.0 to 1.4 s with the longest chain, 100 key changes in 811 KB (three runs each, on shared cores).

## Independent check

A model tester ran these once each, after claimed terms had changed the records. No answer was wrong.

| Run | Lookups | Publishes | Failed |
|---|---|---|---|
| `parameter-change.toml`, seed 74001 | 126,137 | 13,790 | None |
| 40 floodfills, seed 74002. The lifetime goes from 132 s to 480 s and 135 s, and the period from 300 s to 900 s and 200 s. | 60,339 | 6,550 | None |
| The same with seed 74003, three partitions of 20% to 25% and five waves of restarts, around both changes | 60,070 | 6,947 | 1,195 and 411, all excused by the checker; 5 lapses |
| 9 processes that halve both lifetimes and change the period and the keys, with a restart, a restore and an absent router | 895 | 907 | None |

Those processes refused too few signatures, a repeated signature, an earlier or equal version, another network's document and replaced keys. `join` refused an untrusted certificate and another network's file.

- **Bug 741.** Only probes consulted the denylist, and a candidate's last reply is valid for 60 s. Five candidates that were denied just before their listing became half of a table, where the limit of 5% protected them.
  The listing now checks too (`deniedVolunteerThatIgnoresTheDocumentIsNeverEstablished`). An entry that is already listed, 60 s before its activation, still gets established.
- **Bug 742.** The alert fired for a cluster of candidates, but `netdb floodfills` listed only the table, so there was no key or address to deny in time. It now lists candidates.
- The diagnosis of silence probed only the network file's seeds, and so blamed departed ones while those of the document answered.

## Ordering documents

"The highest version wins" lets keys that were retired because they were stolen sign a higher version forever. Ranking key changes first stops that, but not a second key change by the same keys: with any fixed order,
the thief grinds a digest or signs a longer chain. Only the floodfills know which came first, so the majority of three polls decides. `NetworkDocumentTest` has both cases.

## Seeds

A new router needed most of its seeds, so 3 live ones beside 3 departed ones were useless. Three fresh votes that are most of the *replies* now suffice, or two among up to 5 seeds, as in a wide poll.
The cost: three hostile seeds decide while all honest ones are silent, which [bug 740](bugs/740-minority-of-seeds.md) limits. `BUSY` counts as a reply, so overload does not give them that majority.

A web server is trusted less than a member who hands over a file. The fingerprint pins the network and its first keys, and only signed seeds count.

## Rules of spreading and settling

A router's **chain** is every key change and the latest document. It stores the chain in `state.db`, and replaces it only by one of a higher rank, so a key change outranks whatever the
replaced keys sign. It downloads from a voter with a higher rank, and uploads if most voters have a lower one.

Two different key changes by the same keys have no order, or retired keys could win at any later time. A router takes the other one only from the majority of 3 polls in a row.

| Content | Effect |
|---|---|
| Seeds | They precede those of the network file, also for a router that has no table yet. |
| Denylist | Its routers count as opted out, and are not admitted, unless they are already listed, in the last minute of their probation. If it matches over 5% of a table, it removes no member. A range is at most an IPv4 /16 or an IPv6 /32. |
| Protocol version | It is [active and required](../docs/protocol/versions.md#activation). |
| Recovery | A floodfill or candidate applies it at its next start, and any other router at once. |

A change is **due** from its **notice** before its time: the longest retention and 40 s, at least 120 s, and 3 clock skews. That is 72 minutes by default. Two rules keep routers with different changes apart (R19):

- A vote counts only if the voter has the same changes, or the same due ones, and none counts if most differ. So the table of a router that lacks a due change expires in time.
- A change has **settled** once most voters of a router's polls have had it, and no split has shown, for 30 s and 0.5 s per floodfill, at most 5 minutes. If it is due before that, the router refuses all calls
  and answers until one notice after it has settled. A router narrows this interval to that of most voters, so one that was away is not delayed.

A submission is refused unless the network is not split, over two thirds of 32 random floodfills answer and have the operator keys, and twice the settling time and a minute remain until the change is due.

## Changed settings in detail

A [document](../docs/protocol/document.md) changes most settings without any of this. All routers may also restart with other [network settings](../docs/configuration.md#networktoml) while records are live. A floodfill stores its settings in
`state.db` once a poll has confirmed them, and compares them at each start. If none are stored, it judges by the lifetimes and routing keys of its records.
It remembers a change for the longest former or current retention of [running time](../docs/protocol/time.md).

A floodfill loads each record under the routing keys that it has by the current settings. It rewrites no row, so a start with a mistyped
file loses nothing. It then copies its own range from every floodfill of its tables, 32 at a time: it sends `MIGRATION` until it has the last page of
that floodfill's [retirements](../docs/protocol/directory.md#retirements), and then runs a catch-up session of [reconciliation](../docs/protocol/directory.md#reconciliation).

The migration ends when, for the groups of every possible key, the copied floodfills with complete disks make a [read](../docs/protocol/directory.md#quorums), or all members are
copied. Otherwise it ends when the change is forgotten. Until then the floodfill is unhealthy, answers no lookup, acknowledges no service's record,
and does not count for another's catch-up. So the network is unavailable while floodfills that make a save of some key are missing.

### Lifetimes

A floodfill takes no record from a publisher whose lifetime exceeds the current one. It keeps, serves and copies those of a former, longer lifetime. Until these have expired, it keeps and places every record by that lifetime, and a host also stores its record in each epoch that its predecessor reaches.

A reader returns such a record until the current lifetime has passed since its publish time. From then until its expiry, lookups are `UNAVAILABLE`, because
a version that has superseded it may have been forgotten (R2). Its host can replace it at any time, and does so when it starts.

### Limits

- A floodfill that has lost its disk since the change, has caught up and has restarted again states that its disk is complete.
- A floodfill with a new disk keeps the records of a former, longer lifetime only for the current retention.
- A gap ends after the current retention, also if a record of a longer former lifetime is live and all its holders are unreachable.
