# Storing and stating clock steps

## Problem

On commit 7b8dd2c8, 3 of the 375 seeds of `MAJORITY_CLOCK_STEP` from 100,000 to 111,999 gave wrong answers, as did 3 of about 650 from 40,000.
We had called a router that starts on a majority's wrong time indistinguishable from a right one. It is not: its peers, and often its own
previous process, have seen the step.

| Seeds | Cause |
|---|---|
| 101228, 49612, 53548, 56716 | A publisher restarted during a forward step, and got `SAVED` in a later epoch only. Readers with the right time found the older version. |
| 102348 | A publisher restarted during a step of 1 h, and kept that time as its reference. It then took a step of 2 h for one of 1 h. |
| 111596 | During a second forward step, a reader found a record of the first. Its successor was in the true epoch only. |
| 18668 | An unverified router with a right clock adopted the stepped median, and kept it for 8 s after the correction. |
| 61068, and we infer 54124 and 105292 | Clocks were corrected while most floodfills had another step, so nothing confirmed them. |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Treat downtime like a suspend of the network | A network that is stopped overnight would save nothing for a retention. |
| Refuse every key with another epoch after a step is undone | It fails lookups although usually no one has restarted, and does not protect reads during the step. |
| Store the step only | It misses a router that was down during the step, or has a new disk. |
| Store it and state it to peers | 16 bytes per poll and probe reply for one retention after a step, and none otherwise. |

All the seeds above pass with it. Its three rules (inheriting the jump, verifying by the former time, refusing a record of the skipped time) were
measured only together; `SharedClockErrorTest` has a test for each. A step during which most floodfills are stopped still looks like downtime.

A machine's own suspend used to count as a step of the network unless most floodfills had run for as long as it lasted. One retention now suffices.

## Other causes in the same seeds

| Seeds | Cause | Correction |
|---|---|---|
| 105149, 106261, 106845, 110421 | A call waited for a shared lookup just after a resume. The suspend was confirmed 50 ms later, and its timer fired. | Waiting calls use the running time. |
| 107372, 110284, 18188, 47628 | The checker stopped excusing a future-dated version when a newer publish began, even one that ended after the lookup. | It excuses failures until a newer version is saved. No router may accept the future one, and promise 2 or R5 forbids the older. |
| 55980 | A majority's error was corrected just after 10 of 29 floodfills were cut off, so they could not verify their clocks. | The checker counts them as faulty for failed calls until the partition ends. Accepting a former time on the word of a minority would let that minority confirm a wrong one. |

## What remains

With the stated steps, the 625 seeds of the pattern from 40,000 to 59,999 have no wrong answer, and 54028 and 55980 failed calls. We had run those seeds before.

| Seeds | Cause |
|---|---|
| 14540 | A lookup has an unconfirmed read and is waiting for further tunnels when its clock steps within the skew. It is repeated with 2 s left. A read could stand if the step is within the skew and leaves the key's epoch unchanged; that is not built. |
| 106316 | A record is signed during a shared step of +25 s, and 5 s later the clocks step by -50 s. It is then 70 s ahead, and readers refuse it. The checker tolerates each step by itself, and excuses nothing. |

## Rules of stated jumps

A router stores the sum of its system clock's steps, and the time of the latest. For one retention it states this **jump** in `POLL` and
`PROBE` replies, also after a restart. A suspend of its machine alone is no jump, and neither is a step from a time that the floodfills never confirmed.
A jump that they have refuted is not stored. One that they have not confirmed is loaded only for a time equal to its size.

A floodfill also stores its verified time whenever a poll finds it over half of the skew old. If it starts more than the skew behind that time, or behind the publish time of a stored record,
it states the difference as its jump from its first reply on. That lacks the downtime, so until its verification no peer derives a former time from it.

A router that starts or resumes takes the floodfills' median jump as its own, if half of the replies came to its time by one. Otherwise a starting router uses
its stored jump, if that was confirmed. The rules below then apply as if it had seen the step.
