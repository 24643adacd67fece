# Random histories of the hosting code

No generated scenario runs the `Republisher`, the lookup before a publish, a standby or the registry. `HostingModelTest` does; [the simulator's page](../docs/simulator.md#random-histories-of-hosting) describes it. A model wrote it.

## On the code before the fixes

The test of commit e974ae81 ran against the classes of 0f8ccf8b, without the constructor arguments and the entry point lifetimes that those lack. 130 of the seeds 1 to 200 failed.

| Bug | Seeds | Rule, and what the history shows |
|---|---|---|
| 1 | 129, 179 | `LOOKUP_IS_CURRENT`. After a lapse, the same delegation saves a lower version, and a reader of the earlier one gets a confirmed `NOT_FOUND`. |
| 2 | 1, 2, 4, 14 | `SAVED_IS_STORED`. No floodfill has stored the version that is `SAVED`. 86 seeds broke this rule. |
| 5 | 5, 10 | `ONLY_LATEST_CALL_SIGNS`. A closed publication, and an ended registration, sign again. 18 seeds broke this rule. |

Six more rules failed there, whose histories were not traced to bugs. Later steps have changed what each seed draws.

Bug 1 is rare, and the default seeds would miss it. A first version, in which only crashes caused lapses, missed it in 125 seeds: a stopped host does not forget its version.

## On the current code

It found the bugs [190](bugs/190-rejected-withdrawal-unregisters.md), [191](bugs/191-rejected-update-replaces-publication.md), [192](bugs/192-saved-widening-forgotten.md) and [193](bugs/193-rejected-record-wins-tie.md)
in over 2,000 seeds, during which the workload grew. It also showed that the simulator looped forever once a suspended process was killed.

With those fixes, the seeds 4000 to 4349 and 5000 to 5274 had no violation. They checked 28,358 calls and 65,800 lookups. The only excuse was used 477 times: a call ended late because its router was paused.
On a shared machine, a seed took 1 to 4 s once the JVM was warm, mostly for the routers' upkeep.

The other excuses follow, and each is a documented limit. The last two were added after seeds had shown their cases.

- The network has deleted another host's narrower record.
- A router that has not seen the restriction has withdrawn the service.
- Two hosts change the list or the key at once.
- A host with an expiring key has superseded a primary with another key.
- An overtaken change of the list had no lookup.

[A review](replaced-tests.md#a-check-of-the-replacements-since-0f8ccf8b) has since deleted the first two, and narrowed the others.

## With claimed terms

The target was 10,000 new seeds, and 3,912 have run, at about one a second on a core. Four failed, and **none has a wrong answer or a leak.** In each, calls without a fault are `UNAVAILABLE`
because hosts depose each other ([bug 62](bugs/62-concurrent-publish-livelock.md)). No excuse was added for them.

| Code | Seeds | Failing seed | History |
|---|---|---|---|
| `5ce5325f` | 2000000 to 2002243 | 2001535, 2001903 | Two hosts. The last store begins 0.9 or 0.5 s before the deadline. |
| With the fix of bug 950 and the shorter hedge | 2010000 to 2011667 | 2010792 | Three hosts with bursts of calls. It also fails without the shorter hedge. |
| | | 2011479 | Two hosts, one with a burst. The last store begins 0.9 s before the deadline. |

A claim takes about 1 s there, so a slot is 2 s, and a call has time for three claims at most. Ending the last wait early would help two hosts, and disturb the slots of many; that was not tried.

## Corrections of the oracle

| It flagged | Why that is right |
|---|---|
| An update that signs after the call of its publication's withdrawal | Calls take their turns, and the withdrawal supersedes it. |
| A standby's rejected widening | The permission ends when a standby finds another host's live record. |
| A standby's `UNAVAILABLE` without a fault | A later update had replaced the call. |
| A lapse just before the end of a run | The host's own delegation had expired. |

## Not covered

Several services on one router, lost or restored disks, clock steps, hostile routers, watches, the HTTP layer and SQLite. The test repeats `Router`'s wiring of the hosting classes.

## Steps and checks

`HostingModelTest` runs the classes that host a service, from `ServiceRegistry` and `Publication` down to the replicas, on a `SimulatedNetwork` of 10
floodfills, 3 hosts and a reader. Each seed draws 60 steps from its own subset of these:

| Kind | Steps |
|---|---|
| Calls | Single publishes, registrations, publications, updates, bursts, withdrawals and closes, as a primary or a standby, with any key issued so far and any list of 3 clients |
| Time | New delegations, expiring keys and entry points, rotations, and lapses beyond the retention |
| Faults | Lost or late lookups and stores, datagram loss, partitions, pauses, suspends, crashes that lose unsynced writes, failing and slow disks, and clock errors within the skew |

It records every call, signature, stored copy, result and lookup. `HostingOracle` then checks its `Rule`s, for which it orders the records by real time and never
compares versions. It excuses only documented limits, such as [what a host cannot know](../docs/services.md#what-a-host-cannot-know), and prints how often. A failure prints its seed and its history.
The hosts' `state.db` is a model, and no router is hostile or loses its disk.
