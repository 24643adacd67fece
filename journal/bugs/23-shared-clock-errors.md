# Bug 23: a clock error that most routers share gave a confirmed `NOT_FOUND` (partly fixed)

**Found by** earlier simulations, and reproduced by a model tester on router processes. **Partly fixed:** the histories at the end cannot be told apart.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| All clocks go back a day while the routers are stopped. Lookups read an earlier epoch. | A floodfill knew of the step only by its records, and stated it only after its verification. Readers that started with it had verified their clocks by then. | Floodfills store their verified time every half skew, and state a start behind it in their first reply. It counts for one retention of running time, like any step. | `stepOfAllClocksWhileStoppedDeniesNoRecord`, `backwardStepWhileStoppedIsKnownWithoutRecords`, `backwardStepWhileStoppedFailsLookupsForOneRetentionOnly` |
| All clocks go back 20 minutes, a host renews, and they are corrected. | The renewal had a higher version and had expired by the right time. | A record states the backward step that its publisher knows of, in the spare bits of its first byte. Its expiry gives `UNAVAILABLE` until that much later. The host's own lookup accepts it, so it can repair the record. | `publishWhileAllClocksAreSlowSupersedesNoLiveRecord`, `newHostReplacesARecordThatWasSignedWhileAllClocksWereSlow` |
| The same with a delegated key's withdrawal, which two replicas miss. New readers find the withdrawn record. | The record was dated after the withdrawal's expiry, and so counted as [resumed](01-lower-version-after-lapse.md). | No lower version resumes before the expiry plus the stated step. | `recordDoesNotReturnAfterAWithdrawalThatWasSavedWhileAllClocksWereSlow` |
| A forward step is undone, a router loses its version memory, and the holders of its record are unreachable. | Replicas took a version that is dated after their gap for the newest. | For one retention after a shared step that is no clear advance, a router's version neither closes a gap nor is acknowledged in one. | `routerVersionClosesNoGapAfterAForwardStepIsUndone` |
| Replicas and a reader differ by a multiple of 2^21 s. | An answer's time wraps. A direct query has the whole time in its nonce, but a proxy's query has none. | An attestation's signature covers the whole time. | `AttesterTest.attestationDoesNotCountForAReaderWhoseTimeDiffersByOneWrap` |

The tests without a class are in `ChangedTimeTest`. Two forward steps of 50 s gave no wrong answer before these changes either, whether all routers restart between them or step
one after another (`forwardStepsThatAddUpBeyondTheSkewDenyNoRecord`).

The simulator's checker had excused `NOT_FOUND` after a slow version, and reported `UNAVAILABLE` there as a failed call: 20 of 80 seeds of `majority_clock_step` with the fix. It now does the
opposite (`MajorityClockErrorTest`), and 200 further seeds pass.

## Cost

- The record format changes: earlier releases refuse a record with a stated step as malformed. Their own records are read unchanged.
- If the step was a lasting correction, a record of the following retention that lapses is `UNAVAILABLE`, not `NOT_FOUND`, for the 2 minutes until replicas delete it.
  A replica or reader that still has it lets no lower version resume for up to twice the step.
- After all clocks are set back while stopped, every reader gives `UNAVAILABLE` for the keys whose epoch that changes, for 68 minutes. It did so before if they were running.
- A floodfill writes one small row every 30 to 55 s. The signed message of an attestation has 8 more bytes, which are not sent, so earlier releases cannot verify it.

## Failed attempts

- The host signed nothing that would end a live record early. That passed the new tests and 60 seeds of `majority_clock_step`, but a step that is a lasting correction kept every service dark for up to a
  lifetime, and `ClockFaultTest.serviceRecoversWhenAllClocksStepTogether` failed.
- The jump from a stored time was stated like any other. Peers then derived a former time from it, which lacks the downtime, and verified their clocks by that (`ToleratedClockErrorTest`).

## Rejected without a trial

| Option | Why not |
|---|---|
| Replicas refuse to answer while a superseded record would be live | The host's own lookup would fail too, so it could not repair the record after the correction. |
| Sign the slow version with its predecessor's expiry | If the step is never undone, the record states an expiry until which no replica keeps it. |
| Every router stores its verified time | A laptop that last ran during a shared forward step would refuse lookups at its next start. |

## Histories that no router can tell apart

In each row, every router has the same disk, the same clock readings and the same messages in both histories.

| Right history | Wrong history | Effect |
|---|---|---|
| The network is stopped for a day. | It is stopped for a minute, and all clocks gain a day. | `NOT_FOUND` for a live record, and saves in an epoch that readers leave. Refusing would disable every network for a retention after any downtime beyond the skew. |
| It is stopped for a minute. | It is stopped for an hour, and all clocks lose 59 minutes. | A record is found after its true expiry, and a new one expires early. |
| A wrong time was corrected over a retention ago. | A right time was made wrong then. | Saves in another epoch than that to which the clocks return. |
| Clocks drift, or are slewed, to the right time. | They are slewed away from it together. | As for the first row. |

`ChangedTimeTest.forwardStepOfAllClocksWhileStoppedDeniesNoRecord` is the first row, and is expected to fail.
