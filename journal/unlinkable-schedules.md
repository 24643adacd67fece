# Schedules that show no restart

## Problem

A router published its own record and all of its services when it started. On real processes, with 8 floodfills and 5 relays, 20 of 20 services were dated 0.6 to 2.4 s after
their host's record, in both of 2 restarts. Anyone can read these times. A resume from suspend did the same, and so did a clock that stayed unverified for 10 s.

## Rule (R12)

1. No event of a host moves a saved record's next lookup or publish, unless it has made the record overdue or wrong.
2. An overdue record draws its own delay from the time that it has left. A lapsed service publishes at once.
3. While a service is off its schedule, the router's own record goes off its schedule only after a random delay, or for a call.

## The observer's anonymity set (calculated)

60,000 routers publish every 3,420 s on average, which is 17.5 records a second. An observer keeps the routers whose record is dated within a window W of the service's, which
are a share W / 3,420 s. Each further event multiplies the other candidates by that share. The last column assumes that a router goes off its schedule once a day, and that the observer tracks all intervals.

| Case | W | Other candidates after 1, 2 and 3 events | Among off-schedule routers only |
|---|---|---|---|
| Before: any restart | 3 s | 53; 0.05; 0 | 2.1; 0 |
| After: the service is on its schedule, or the router's record is | None | 60,000 each time | The host is not among them, or the service gives no time |
| After: both are off their schedules | 330 s | 5,800; 560; 54 | 230; 0.9 |

An outage of D seconds makes a service overdue if it covers the rest of its renewal window, 540 to 600 s after its publish. That has the probability E[max(0, D - U(0, 60 s))] / 570 s: 0.15% for
10 s, 5% for a minute and 47% for 5 minutes. The router's record, with a window of 360 s, becomes overdue in 0.004%, 0.15% and 3.7% of them. Both were 100%.

## Options

| Option | Result |
|---|---|
| A random delay of up to 30 s at each start | W = 30 s leaves 526, then 4.6 candidates. Rejected. |
| Derive the due time from the remembered version | No new row, but that memory cannot tell a saved version from a signed one, or whether the registration has changed since. A crash would leave a service dark for 10 minutes. Rejected. |
| Look each service up at the start | The burst shows the start to the replicas, and links the services that share one. Rejected. The price: what another host did during the outage is noticed at the next publish, as on a running host. |
| **Store the last save** | The record, its replicas and a checksum of the registration, encrypted under the key. A restored row is only ever due earlier. It counts only if its stamp is the newest that the router has signed or seen. |
| Store the due time too | Needless. A new draw between now and the end of the window has the distribution of the first draw, given that it has not come yet. |
| Let the restored save permit a conditional version | The row may be a backup from before a removal of readers. Rejected: the first renewal needs its lookup, as before (R16). |
| Spread lapsed services over 30 s | At one long outage per service and day, 1.7 services return each second: 52 candidates instead of 5, and two outages still link them. Not worth a longer outage. |
| A first renewal at a random time, after several registrations at once | The first records show the link anyway. One renewal later two such services are 24 s apart (standard deviation), among 263 records a second. Not worth an extra publish. |
| Date every off-schedule router record back, in place of a delay | My first choice, since it costs no availability. But a replica in a gap acknowledges a router's version because its clock places it above all earlier saves (R7), and after a rollback a backdated one is not. Only an identity's **first record** is backdated. |
| **Delay the router's record** by up to half a service lifetime | Only while a service is off its schedule, so other routers lose nothing. A floodfill without a live record does not wait, because a network that restarts needs its relays. |

## What the unchanged router record broke

| Depended on a publish at each start | Now |
|---|---|
| A restored router replaced the record of its later run | A direct lookup must find the stored stamp. Its replicas see the start, as they did before. |
| The detection of a restored directory compared the record's version | Each restart publishes a run marker, an empty router record under a derived key, once. It costs what the router's record did. |
| The detection of a second process with the same identity | Unchanged if their records differ. A router without an endpoint looks the run marker up too. |
| A renewal's priority under overload | It is restored from the row. |

## Results

| Check | Before | After |
|---|---|---|
| Services dated within 5 s of their host's record, of 20, in 2 restarts of a real process | 20, 20 | 0, 0; no version changed |
| `UnlinkableScheduleTest`, with an immediate publish in place of `resumeService` for the old code | 17 of its first 27 cases fail | All pass |

A wrong guess: that the correction of a tolerated clock error moves the wall time, and so republishes every record. It does not, and neither does a rotation (R3).

## An independent check on real processes

Networks had 4 or 5 floodfills. With lifetimes of 165 s and 330 s, an observer read the records of 8 hosts, each with 5 public, private or delegated services, for 8 minutes. Six hosts had
14 restarts (SIGTERM, SIGKILL, a new port, 13 s before a renewal window, a floodfill) and 3 pauses. All 90 of their services' intervals were within the regular 135 to 150 s, and all 1,800 lookups found a record.
Data directories of `e02cbef9` kept their registrations, options and restrictions through an upgrade, a downgrade and a second upgrade. The check found no further link, and five regressions:

| Regression | Cause | Fix |
|---|---|---|
| A router without services published its new port after 85 s, and after over 100 s at the next start | The row of an unregistered service counted as overdue until one later run lasted 68 minutes | Unregistering clears the row's due time. Any ended hosting deletes the row after a lifetime. Deleting it at once would keep a publication from resuming a registration's schedule. |
| Bug 543: after a restart, the router's record could be published together with a lapsed service's | The previous fix: a publication that resumed an unregistered service kept the cleared due time, and the pending deletion | Resuming restores the due time and cancels the deletion. |
| A router that published a service at its first start had no record for up to 5.5 minutes, so its entry point was unusable | The first record was both backdated and deferred | It is only backdated. |
| After the restore of a young backup, a withdrawn and an updated service were listed as `SAVED`, and not republished | Nothing contradicted the stored save | A run marker above the version on the disk discards all stored saves. The router's record waits for that lookup, and then for its delay. |
| After all floodfills had lost their records, the restarted host listed `SAVED` and was healthy | Likewise | The vote *records lost* discards them too. |
| Two firewalled copies of an identity were not reported | Their records are equal | See the table above. |

A lookup of each service after a start would cover more, but shows the start to its replicas. So a key that another host has retired during the outage is listed as `SAVED` until its renewal, as on a running host.

## What remains

- A restored save is trusted until its renewal if no later run marker is found: the backup is a snapshot of the last run, or the lookup fails. If it is under 10 minutes old, and that run has shortened or withdrawn the record, the service is dark until then.
- Services that lapse together return together. [The threat model](../docs/threat-model.md#linking-a-service-to-its-host) lists the rest.
- The first start after an upgrade has no rows, and publishes all services at once. The router's record then waits.
- A relay's start is visible to anyone who pings it. Only a service that stays on its schedule is safe from that observer.

## What remains observable

Colluding floodfills can follow an identity, though not its address, from one tunnel to the next. A retry or a hedge asks for the
same routing key through a second tunnel within seconds, which joins the two ephemeral keys if few others ask for that key. So
do a watch's recurring lookups, and all stores of a service. A pool's tunnels overlap in time, so these links form chains, and
everything in a chain is one identity's. Chains of 11 minutes have been observed, and nothing bounds them. An application that
needs two activities to be unlinkable gives each its own client identity.

Anyone can read the times of every router's record, and of each service whose address they hold. Replicas also see stores and lookups. A [restart](../docs/services.md#restarts), a suspend,
a reconnection, a clock step, a rotation, or a new address or option changes none of a live service's times (R12). This remains observable:

| Event | Observer learns |
|---|---|
| An outage that makes services overdue or lapse: any service after 10 minutes, one in 20 after a minute, and one with an entry point of `@40s` after 20 s | They return within seconds of each other, or two minutes on a large host, and so share a host. The same follows a start without a stored save, as after an upgrade or from a backup. |
| That outage also makes the router's record overdue, or changes it | The host is one of the routers that publish in the next 5.5 minutes: 5,800 of 60,000 (calculated). Five such outages identify it, or two if the observer tracks every router's intervals. A floodfill does not wait, unless its record is live and unchanged. |
| A host has thousands of services | Each publish has its own tunnel, so the first hops can count the services: 10,000 build 17 tunnels a second. A batch, or their return after an outage, is a burst that every floodfill sees. Its first hops, and an observer of its uplink, can match that burst to its address, and so to each service that is dated in it. |
| A service has several active hosts | Their number, and from the expiries which entry points belong together and when each host renews. A host can be told from the others only while its entry points or its schedule continue. |
| Any start | Its time, if the observer pings the router's address, or runs a floodfill that it polls or that holds its record. That identifies the host only of services in the first row, and of those that lose their replicas during the outage. |
| A claim, as at a first publish, a takeover or after a lapse | Its time, from every record of that [term](../docs/protocol/directory.md#a-hosts-publish): for 12 hours on average. So the first row stays visible that long, and so does a change of hosts or of readers. |
| Calls for several services, or for a service and the router's options, at one time | They are dated alike. So is a call just after the router has published. A router's first record is dated up to 33 minutes back, which hides its first start from those who did not see it arrive. |
