# One network clock, and settings that every poll compares

## Problem

Release 0.1.0 measured its clock offset but only reported it. Routing keys, expiry and publish times used the system clock, and
timers used a monotonic clock that stops during a system suspend. A step of +1 h gave a confirmed `NOT_FOUND`, one of -1 h gave
`REJECTED`, a resumed host left its service dark while showing `SAVED`, and a host's offset was in both its router record and its
services' records. A router with another `rotation_period` was healthy and found nothing. Expired entry points were returned.

The reproductions were written first. Before the change, 19 of 24 cases of `ClockFaultTest` failed, and all 8 of
`SettingsMismatchTest` and all 3 of `EntryPointExpiryTest`.

## Options for the clock

Only the chosen one was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Refuse whenever the measured offset is large | The offset lagged a step by up to a minute, and a suspend changes no offset at all. |
| Always run on the peers' median | With clocks spread over ±20 s, a median of 15 moves by seconds at every poll, also backward across activations and rotations. |
| Treat every forward step as a suspend | A step of +1 h would delete acknowledged records (R9) and remembered versions (R2). |
| Read `CLOCK_BOOTTIME` | Java 17 has no portable access, and it does not help with a wrong clock. |
| **Keep the system clock while the peers confirm it; let a probe decide after any step** | Chosen. A correct clock costs no datagram, and a step one probe of up to 32 floodfills. |

A suspend becomes a pause, because `NetworkClock` advances the monotonic clock and the timers. Tables, tunnels and republishing
already handled pauses, so none of them got a check of its own.

On real processes (a devnet, one reader under libfaketime), steps to +1 h, -1 h and back gave `UNAVAILABLE` with the offset, `FOUND`
and `FOUND`. All 48 random scenarios with clock steps or suspends among seeds 1 to 384 pass. A real system suspend was not tested,
and the processor cost of tracking timers was not measured.

## Wrong guesses

- The first version returned records by the corrected clock alone, so a reader 1 h ahead got `FOUND`. That weakened promise 2,
  which has no precondition: floodfills that all lie could set a reader's clock back and serve expired records. A lookup now also
  checks the system clock, and such a reader gets `UNAVAILABLE` with its offset. A reader that is behind gets `FOUND`.
- For the same reason, peers alone must not advance the monotonic clock: they could make a client forget its versions. Time counts
  as elapsed only as far as the system clock has stepped too. Both faults together can still do it.
- Signing with the plain median would let liars who are the majority of one window of 15 tag a correct host's records. The publish
  time moves only by what three quarters of the samples show. The price is that a quarter can keep an offset below 30 s in place.
- Capping a record's expiry at that of its last entry point would be tidy, but would put the application's clock in the public header.
- A publish that spans a clock change is not repeated like a lookup, since it could then supersede a later one.
  Failing it instead broke publish availability in random scenarios (seeds 92 and 116), so its result is checked by the new clock.
- A call that began just after a resume timed out as soon as the suspend was added to the timers (seed 53 and four others). The
  timeout of a waiting call now excludes suspended time.

## Settings

Binding the settings into the handshake would separate such routers, but silently, like a wrong `network_id`. Sending all values
in every vote would add 56 bytes to each. A poll carries a 4-byte checksum instead, and only a peer that differs sends its values.
Signatures and routing keys are unchanged, so the records and files of 0.1.0 stay valid. Founders are not compared: the first poll
replaces them with the majority's roster.

## Republishing after the loss of a quorum

Every 5 s a publisher checks whether the replicas of its save still make a save in the current table. If not, it republishes
after a random delay of up to 30 s, and again once `max_clock_skew` has passed, which new replicas without a source need (R7). The
trigger is the public table and never a reply, and the delay exceeds the poll interval, so the time of the publish does not identify
the host's poll. With all replicas of a key crashed among 60 floodfills, a lookup 240 s later failed before and succeeds now.

## Two records of one version

Two hosts that signed the same version were both told `SAVED` when the record with the lower hash arrived first, in 5 of 6
seeds of 5 rounds each. Random low digits in the version would only make that rare. A replica now remembers the record that a tie
has displaced and shows it to the winner's publisher, who signs again above it. Any two saves share a replica, so at most one
record per version is saved. The memory is bounded and not durable: if the shared replicas restart between the two publishes,
both can still be saved, and readers converge on the higher hash as before.

## Triggers of a probe, and stored times

| Event | Rule |
|---|---|
| Start | The clock is unverified until a poll or a probe confirms it. A restarted floodfill needs a sample of 32, or of all others; 15 suffice if over a third are verified. |
| The system clock moves by 2 s or more against the monotonic clock | This is a step or a suspend. The clock is unverified until a probe decides. Time that both the system clock and the peers have gained is added to the monotonic time, so a suspend acts as a pause. |
| A poll disputes the wall time or the earlier median, or confirms a system clock that is not in use | The router probes. |
| The router has refused a step of the floodfills, or its system clock has undone their jump | It checks 3 of them every 2 s, since their correction is likely. |

No clock can delete anything. A replica or a client keeps a version for one [retention](../docs/protocol/records.md) of running time after it
received it. A suspend prolongs that, and neither a step nor a vote shortens it. Both continue across restarts, in the running time of all runs.
A client's router stores that time every minute, and with each version the minute of its deletion. A replica stores it every 30 s, and at each start
the time at which each version was first loaded, so only a version's first restart begins its retention anew.

## Correction of publish times

Publish times and versions follow the wall time, less any offset of over 500 ms that three quarters of the recent peers see. An
offset of over twice the skew is left to the probe, and none applies while the router refuses the floodfills' time. Each service adds [an offset of its own](../docs/protocol/records.md). Expiries that an application sets on entry points are published as given.
A version is not dated before its predecessor, so a backward step does not shorten a record's life. The exception is a future-dated predecessor:
if a third of the seniors refuse the inherited date, the publisher signs the next version with its current time.
A peer counts in these offsets only if its system clock is verified, or within half of the skew.

## Minor limits

- A run of under 30 s adds nothing to the age of a floodfill's records. `max_record_count` still bounds its store.
- Services that lapse during a suspend are republished together, as they are [after a restart](../docs/services.md#restarts).

## Rules of verification

While its clock is unverified, a router answers no lookup, and its own calls wait for up to 10 s. A success stands if the clock has changed by at most the skew during
the call. Otherwise a lookup is repeated, and a publish is `UNAVAILABLE` if its record is expired or future-dated by the new time.

A sample of floodfills **confirms** a time in either of two cases. The shares are of those that were asked, and one whose reply was not awaited disagrees.

- A majority agree with it, and two thirds of those that are not silent.
- More agree than disagree, and over a third have verified system clocks within the skew of it. So a router can start or resume while most floodfills are down.

A clock is unverified from the start until a poll or a probe confirms it. A restarted floodfill needs a sample of 32, or of all others, or of 15 if over a third are verified.
The clock becomes unverified again when the system clock moves by 2 s or more against the monotonic clock. Time that both the system clock and the peers have gained is then
added to the monotonic time, so a suspend acts as a pause. A poll that disputes the time only starts a probe, because liars are the majority of a small sample now and then (`ClockVerifier`).

A probe asks up to 32 floodfills, and selects the first of these times:

1. The system clock, if they confirm it. For an unverified router it suffices that they would without their [jumps](../docs/protocol/time.md#recent-steps).
2. The wall time, if they confirm it.
3. Their median, or the system clock if it agrees with that. Such a majority must be within the skew of the median, or they must confirm it within the skew of the system clock.
   A router that has had a verified time also needs a cause on its own side: its system clock has just stepped by the difference, as in a suspend, or most of
   them have run without a step for as long as the difference, as with drift or a frozen virtual machine.
4. After a step within the skew, the system clock, on any reply. The wall time stays instead if most replies disagree, or if backward steps would add up beyond the skew.

## Rules of retention

No clock can delete anything. A replica or a client keeps a version for one [retention](../docs/protocol/records.md) of running time after it received it. A suspend prolongs that,
and neither a step nor a vote shortens it. The running time adds up across restarts, and only a version's first restart on a replica begins its retention anew.

A catch-up copies every record that its peers hold, because all their clocks may be ahead. A copy that is obsolete by the wall time
keeps only the rest of the peer's retention, also across restarts, and is not written if none is left. So records cannot circulate without end. A replica that refuses a record as future-dated
stays not ready for that key.

A client also remembers the newest delegation that it has seen of each service, without a time limit (R2). A router keeps 200,000 such entries, and then evicts the least recently used.
