# Protocol versions

**Problem.** With 6 of 8 floodfills upgraded, routers of the previous release could neither publish nor read, and blamed the seeds. No message had a version.
One further byte made a probe's reply malformed, which counted as silence and led to removal, and an unknown request got no reply.
[The formats and rules](../docs/protocol/versions.md) are in the manual.

## Where the fields go

| Option | Cost without fields | Result |
|---|---|---|
| Every decoder ignores trailing bytes | 0 | Not built. Votes and answers tell their form by their length, and about 35 decoders would change. |
| A version and a length in every message | 2 bytes in each query and reply | Not built: lookups would grow for nothing. |
| One envelope, marked by a spare bit | 0 | Chosen. No message's decoder changed, so a malformed message is still refused. |

A reply has no type byte, so its mark is a bit of the salt, which the nonce authenticates. That leaves an expiring query 31 random bits. The fields follow the message, because the
socket filter reads a query's priority at a fixed offset. That filter does not shed an extended query, just as it does not shed one that claims to be upkeep.

The only growth is 8 bytes in each hop instruction, 325 to 349 bytes per build: with an IPv6 next hop it had no padding.

An entry without fields has its old bytes and means version 1. Stored rosters, signed announcements and the MACs of backups therefore need no migration. A devnet of each of
`a3fc785`, `153d6e8`, `0f8ccf8b` and `e02cbef9` was restarted with this code: all became healthy, found the record that they had saved, and counted no malformed value.

Four lists of entries were bounded by count: pages, backups, former members and fetched announcements. With fields of 64 bytes, a page reached 6,316 bytes and a list of
announcements 7,470, and the reply threw. They are now bounded by bytes too.

## UNSUPPORTED

It reaches callers in the same list as `BUSY`, which every caller already takes for a sign of life that counts toward no quorum. A third list would have been silence to each caller
that forgot it. The cost is that a lookup treats it as overload. A liar gains nothing, since it could send `BUSY`.

## When a feature is active

All 138,867 states of 3 to 64 floodfills, of which up to a quarter claim any version:

| Threshold | Active although under half have the version | Inactive although all honest ones have it |
|---|---|---|
| Over half | 11,560 | 0 |
| Two thirds | 595 | 0 |
| **Three quarters** | 0 | 0 |
| Nine tenths | 0 | 1,189 |
| All | 0 | 2,856 |

`VersionSupportTest` enumerates the built rule, with three releases. A quarter is also the 2 of 8 that quorums tolerate.

The first idea was that activation makes older routers too old. Then the upgrade of three quarters of the floodfills would stop every plain router that has not followed, and a quarter
of the floodfills at once. So there are two values: a release's maximum activates, and only the next release's minimum excludes.

The rule has no memory. A latched activation would survive a downgrade that removes the feature's code, and routers that joined later could not know of it. So a feature must be
reversible. One that is not, such as another placement, needs an operators' signed document; `ProtocolVersions` is the only place that would read it.

While between half and three quarters have a version, liars can switch it on and off. Routers follow at their next polls, so a floodfill could compare that time with the time at which a tunnel's
queries change. Every removal of a member reveals as much.

## Too old

The roster decides, because its count is exact. A release that has retired the poll serves no roster, so failed polls count too. A single poll does not suffice: a quarter of liars
are most of 15 peers in 1.7% of the polls. Three in a row would not work either, since polls alternate with the seeds, which may be gone. Four of eight give 6 in a million, and 10^-25 with 5% liars (calculated).

## What failed

- With all 5 founders upgraded within seconds, the version never became active. A poll of voters that had not listed a changed entry yet undid it, and its router, which had been told
  *admitted*, asked again only after 10 minutes. An address change had the same fault. A listed member now asks again after 30 s.
- Tables are cached by the digest of their entries and compared by identity, so each upgrade would have added a write table. That digest now omits the fields.
- A floodfill doubted its listing after a restart only while its entry was equal to the old one, and an upgrade changes the entry at every restart. It now compares the times.

## On real processes

`RollingUpgradeIT` restarts 5 floodfills and 5 relays 16 times: up to activation, back below it, and to the end.

On 3 cores it took 114 s with 2,094 calls, 119 s with 2,278 and, beside 3 busy loops, 133 s with 1,960. No call failed.

## Independent check

**A joint upgrade.** Each upgrade changes an entry, which every floodfill probes. At 17 changes a second no two rosters were alike, and each poll downloaded those of most voters,
page by page. A restarted floodfill's first poll then waited for the query budget. The table shows the worst 20 s of one run each, with only the membership protocol, 50 plain routers and unlimited bandwidth.

| Floodfills, and the time in which all restart | Observed for | Bytes a second, per floodfill | Not serving |
|---|---|---|---|
| 1,000 in 60 s, without an upgrade | 300 s | 429 | 0.3% |
| 1,000 in 60 s, announced at once | 140 s, still rising | 42,768 | 33% |
| 1,000 in 600 s, announced at once | 160 s | 3,293 | 0.9% |
| **1,000 in 60 s, announced within 2 s per entry** | 300 s | 1,195 | 0.5% |
| **2,500 in 60 s, the same** | 160 s | 988 | 0.5% |

The cost is that a roster of 2,500 shows an upgrade or a downgrade up to 83 minutes later. Many address changes at once are not spread, since they cannot wait.

**Other faults, all fixed.**

- Votes for one new entry with different fields were counted apart, so a new router with one lying seed left out floodfills that both honest seeds listed. Running `BootstrapTest` with `SUPPORTED` raised to 2 found it.
- The socket filter passed queries with datagram fields, so this release could not have shed a later one's lookups. It now masks the flag.
- Calls took UNSUPPORTED for overload: 9 of 100 lookups made an attempt within 0.5 s of the last call. Now all do, and they end `UNAVAILABLE`.
- `netdb sample` on a router that is too old blamed the lack of a table.

**On real processes.** No answer was wrong.

| Case | Result |
|---|---|
| 3 founders, 2 admitted volunteers and 3 relays of each of the four releases, with registered services; two were killed | Every router found all 16 or 17 records. Roles and registrations were kept. |
| `e02cbef9` beside this release, 1,044 calls | They share floodfills but no tunnels. A router with too few relays of its release says "no tunnel could be built". |
| 4 of 7 floodfills drop version 1, which 2 others and a relay need | Those refused their calls. The 2 were removed, and returned after their upgrade. None of a newer router's 1,170 calls failed. |
| A changed stored time in `state.db` | Its checksum deletes the row. The fuzz test's "set back by 104453604629 s" arises only because it edits rows after that check. |

**Not fixed.** A floodfill that crashes while its changed entry spreads is removed up to 40 s later, because a new entry restarts the removal delay.

## Room for fields in the largest query

`RollingUpgradeIT` failed intermittently: a router of the later release threw on its event loop and never became healthy. It happened only if that router needed a roster delta after its restart.
That query has 1,019 bytes, the limit of 1,024 included the fields, and the test's field takes 6. So no later release could have added a field to every query. The limit now excludes the fields, and any query
has room for 64 bytes of them. A smaller sketch would have fixed only this query, and would decode fewer changes. `LaterReleaseTest.largestQueryHasRoomForFields` fails without the change.

## Announcing and inferring versions

A floodfill announces changed fields like a new address, which keeps its age and changes no table. In a roster of over 100 it first waits a random time of up to 2 s
per entry, so that a joint upgrade or downgrade changes few entries between two polls.

While its polls fail, a router also takes a version as required if most of the asked peers required it in 4 of the latest 8 polls. Silent peers count against that, and one seed
does not decide. If a quarter of a large table lie and all others are silent, that misleads it in 6 of a million polls (calculated), until a poll succeeds.
