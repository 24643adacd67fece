# Membership and presence: retries, starts and idle cost

A router had four readiness flags, and three loops that probed for the end of an outage: poll retries, a census with recovery probes,
and the join throttle. Heartbeats escalated to a census within 3 s, because quorums depended on isolation. `BUSY` counted as silence.

Now one `TableState` follows from the table's age. Polls retry with the common backoff, one `PeerMonitor` queries silent or
overloaded peers singly, and isolation is merely the verdict of the latest wide poll. The tunnels' survey is the only fast detector.
Early polls and repeated samples are paid from the redundancy budget. Retries of a failed poll are not: an empty bucket under
overload would let the table expire.

The two packages were meant to shrink by a quarter. They grew from 6,593 to about 6,900 lines: the rules of
[table expiry](table-expiry.md) and the stored reachability outweigh the three deleted classes.

Every figure below is from one run, in the simulator unless stated. Changes to tunnels and admission landed between the versions,
so only the membership queries are attributable.

## A cold start

`cold-start.toml` at 40% of its size, with the power loss at 2 s. Failures are counted from 30 to 53 s after the restart.

| Version | Failed lookups | Of those `UNAVAILABLE` | Membership queries per success |
|---|---|---|---|
| Before "Bound the age of a readable table..." | 9.5% | 3 | 2.08 |
| With it, and early polls by last relays | 1.0% | 225 | 0.63 |
| With "Pace presence by admission..." | 1.1% | 0 | 0.74 |

With the power loss at 20 s, as shipped, and counted from 30 to 70 s, the first commit had 1.1% (365 `UNAVAILABLE`) and the second
11% (none). Failures ended after about 50 s in both. The cause of that increase was not isolated; routers now all get their tables, and
start their work, at once.

The target of 0.1% is missed. The remaining failures are `BUSY`, while every service builds tunnels and publishes: 3.85 build
requests per success, of which 2.74 are refused.

The `UNAVAILABLE` results were first blamed on clock verification. A trace showed routers without a table, backing off from `BUSY`
seeds for up to 32 s: those that had begun with an imported table had never stored it. Every router now stores its first roster at
once, and the backoff's mean grows from 1 to 8 s.

## A mass join

4,000 relays join 400 floodfills on 225 one-core hosts. In the first 30 s, 288 of 3,000 lookups failed before and 262 after. From
30 s on, none failed in either; with the longer backoff of the first commit, one did.

"Ping only the new relays of a growing pool" alone cut the pings from 24.7 to 14.3 per success, and all datagrams by 7%.

20,000 relays that join 1,250 floodfills on 1,000 hosts miss the target: 29% of lookups fail from 30 to 50 s, on routers that still
have no table. That was not compared with the earlier version.

## Idle cost

`redwater.toml` at a tenth of its size, without lookups, Sybils or a rotation.

| Version | Datagrams a second per router | Membership queries | Pings |
|---|---|---|---|
| Before the new exchange and tunnels | 6.02 | 0.40 | 0.47 |
| New exchange, tunnels and membership | 3.79 | 0.39 | 0.46 |
| Survey interval in proportion to the table | 3.23 | 0.40 | 0.18 |

The target of 3 is missed, and membership's share did not fall: what was deleted ran only under faults. Its queries are polls
(0.22), heartbeats (0.125) and the probes of churn. Polling 4 floodfills would make a false change several times likelier, and slower
heartbeats would not spread an announcement within 15 s, so neither was done. Scenarios configure reachability. A deployed router
also queries its address, now at one floodfill a minute instead of 5, which saves 0.13 datagrams a second (calculated).

On real sockets, 1,000 routers that started together on 2 cores, under a profiler, used 127 s of CPU in their first 70 s: 46 s in the
JIT compilers, 61 s in the event loops and 8 s in storage. X25519 was 18% of the loops' samples and the signatures of relay samples
8%. No single cause was worth a change.

## A restart behind NAT

A dial-back proves reachability only from a peer to which the router has not sent, and a restart forgot those peers while the NAT
did not. Waiting out the mappings at every start would keep public routers from relaying for 5 minutes. Having dialers remember their
peers would saturate a floodfill's filter. So the router stores its result, and for 5 minutes a dial-back can only confirm it. A
restart with an empty disk stays undetectable, and is tested again after 5 minutes.

## Rules and values of polls

A router polls 5 random floodfills every 20 to 25 s, and adopts each change that most voters have. It asks 15 of the [electorate](../docs/protocol/membership.md#electorate) while saves or acknowledgments wait for the poll,
and then gives silent peers 0.9 s at first instead of 2 s. It also asks 15 after a failure,
in an early poll, and about a large change or one to its own entry; other contested changes take two polls. Every fourth failed attempt first asks 15 of the whole table, whose roster names the electorate to ask. A poll needs votes from most of its
sample or, of 15, three fresh ones. Votes that say *cut off* do not count. Nor do stale votes for the founders' roster, once the router's
own has changed: a floodfill with an erased disk starts from it. Until its first poll succeeds, that floodfill votes *erased*: it counts toward
the majority of the sample, but abstains if 3 voters have a roster, or 2 of up to 5. Otherwise such votes give a first table only to a [founder](../docs/protocol/membership.md#erased-founders). A last relay that lacks a target polls early, as does a candidate whose listing is due.

A vote for an entry with other times also counts for the removal of the former entry, and one for a new entry also for that entry without its extension fields. A floodfill edits its own roster, so it adopts only the
changes of two polls in a row, except for its own entry, a listing that is due, and the polls after a [long silence](../docs/protocol/directory.md#store). The second poll follows at once if the first
removes established members that are a sixth of the roster, and at least 4.

Stale votes are ignored if at least 2, and over a third of all, are fresh, and those outnumber the stale votes that say [degraded](../docs/protocol/membership.md#splits). If they do not, and the votes
differ, the poll fails on a router that its roster lacks. Any other poll of 15 in which a fresh vote differs from another counted vote is repeated up to twice, unless most peers are overloaded.

Removed floodfills that return together can be most of a sample, or of an old table. So a poll that fresh votes do not decide has these rules, except for a new router:

| The result | Rule |
|---|---|
| Lists this router | It counts only if a third of the table list this floodfill too, itself included. Only voters that stay in the roster and list each other count here. Unless those are a third, or 12, it asks the members with `CHECK_LISTING`. In a table of up to 100 it asks about every member, and needs a third also of the table without those that no third lists. |
| Lacks this router | The router votes *stale*. If it has no current table and the change is large, it adopts the roster without confirming it, and polls again. |

A floodfill admits and removes members only within 120 s of a successful poll.

The downloads of a poll end after 2 s if it has asked 5 peers, and otherwise after 8 s, which doubles with each poll that fails for it. A new router allows 512 s.

A new router polls the seeds and needs most of them. Failing that it needs 3 fresh votes (2 among up to 5): first of the founders, and then of seeds, if they are most of the replies.
If most peers of that poll were silent, it polls the seeds again, at intervals that double up to 4 minutes, until most of them vote. Their table then replaces one that differs by over 5%. It takes one page from a voter, and the others from the
floodfills which that page lists. If the seeds are silent, `BUSY` or *overloaded*, it sends only single queries, with a backoff,
until one has capacity. A router that has a table takes only fresh votes from seeds.

If a poll has too few votes, and a voter's delta has another address for a silent peer, the next poll of 15 asks that peer there. So a router follows a move of all floodfills but one.

A router is **isolated** while most peers of its latest poll of 15 were silent. It then admits and removes no one, and queries a
silent or cut-off peer twice a second, so that it polls as soon as one recovers, and again 4.5 to 10 s later, when any removal for that silence has happened. `BUSY` is a reply, and silence proves nothing to a router
that was itself paused or overloaded.

## Effects of events on tables

| Event | Effect on tables |
|---|---|
| Listed as a founder | Established from the start. A founder keeps its age after any absence. |
| Opts in | Established after the probation, or 75 s if that is longer. At most 32 are established [per 10 s](../docs/protocol/membership.md#joining), returns included. |
| Changes its address | The entry is replaced, and the age stays. |
| Falls silent or opts out | Removed after about 60 to 75 s in a table of up to 100, and 80 to 125 s in a [larger one](../docs/protocol/membership.md#counts); later if more than a tenth fall silent together. |
| Falls silent with a third of the [electorate](../docs/protocol/membership.md#electorate) or more | [Removed by a majority](../docs/protocol/membership.md#splits) after the service retention and 3 minutes. Half or more are removed only by [the operators](../docs/operations.md#recover-from-losing-half-of-the-floodfills). |
| Answers probes, but does not serve | [Evicted](../docs/protocol/membership.md#eviction) after about 3 minutes, or 15 if it says `BUSY`. It loses its age. |
| Returns within 2 days of its removal | Established 75 to 85 s later, with its age, even if it has kept only its key. |

## Which votes count

A router polls 5 random floodfills every 20 to 25 s, and adopts each change that most voters have. After a failure, and about a large change or one to its own entry,
it asks 15 of the [electorate](../docs/protocol/membership.md#electorate). A poll needs votes from most of its sample or, of 15, three fresh ones. A new router needs most of the seeds, or else
3 fresh votes (2 among up to 5). `RosterRefresher` decides when to poll and whom, and `RosterPoll` which votes count ([details](membership-upkeep.md#rules-and-values-of-polls)).

- Votes that say *cut off* do not count, and stale votes yield to fresh ones.
- A floodfill with an erased disk starts from the founders' roster, so stale votes for that roster do not count once the router's own has changed. Such a floodfill
  votes *erased* until its first poll succeeds, and abstains if enough other voters have a roster.
- A floodfill edits its own roster, so it usually adopts only the changes of two polls in a row. It admits and removes members only within 120 s of a successful poll.
- Removed floodfills that return together can be most of a sample. So a poll that fresh votes do not decide confirms a floodfill's own entry only if a third of the table
  list it (`CHECK_LISTING`). If such a poll lacks the router, it votes *stale*.

A router is **isolated** while most peers of its latest poll of 15 were silent, and then admits and removes no one. `BUSY` is a reply, and silence proves nothing to a router
that was itself paused or overloaded.

If most peers have other settings, the router refuses all operations, names the settings, and asks to be removed.

## Keys of the stored state

Keys of the `MEMBERSHIP` table are a letter and a position: `r` holds the roster, `o` an opted-out byte and the router's own entry, from its first table on,
`c` a candidate's announcement, `f` a removed entry with its removal time, `x` an evicted position with its opt-in and eviction times, `p` an entry whose removal is prepared, with a flag (1) for a loss, `u` the same once it is withdrawn, `b` a founder's backup, and `i` the content ID and time of the latest own backup. `m` holds the time of the majority lease,
`e` the electorate's cutoffs, `s` the start of a split, `l` since when a third of the table has been silent, `k` the time of a first table that most seeds have yet to confirm, `d` the time of a recovery with only founders, and `w` the time up to which the router's own backups are obsolete.
