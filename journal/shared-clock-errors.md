# No clock deletes a record, and no minority sets the time

## Problem

[The network clock](network-clock.md) was tested with a few wrong clocks among many right ones. With 7 of 12 floodfills paused and the
other 5 stepped by 15 minutes, the 5 confirmed each other, took the step for a suspend, advanced their monotonic clocks and deleted every
service record. A reader with the same wrong clock got a confirmed `NOT_FOUND`. Every threshold was a share of the replies, so an outage
or fast liars chose the voters: one reply verified a clock that was 900 s behind.

`SharedClockErrorTest` has these schedules. 18 of its 21 cases fail on commit 153d6e8, and none now.

## Retention

| Option | Verdict |
|---|---|
| A stricter vote on suspends | A step of all clocks is the same observation as a suspend of all machines. No threshold separates them. |
| **Count only the time that the process has run** | Chosen. A suspend now prolongs retention, which costs only space. |

Catch-up had the same fault: if both clocks were ahead, the peer listed nothing and the requester became ready without the record. Not built:

- Listing everything and refusing what has expired. The requester would stay not ready for up to 68 minutes after its peers restart.
- Copying everything with a new retention. One restart per retention among about 14 replicas would keep an obsolete record for ever.

So only a catch-up lists everything, and an obsolete copy inherits the rest of the peer's retention, for 4 bytes per fetched record.

## Verification

| Option | Verdict |
|---|---|
| Over a third of those probed, as before | 5 of 12 is over a third. |
| Always a majority | A router that resumes or starts while 7 of 12 are down could not look up a key whose replicas are all up. |
| **A majority, or over a third whose own clocks are verified** | Chosen, for one byte per reply. Stepped floodfills are unverified, so they cannot confirm each other. |

The first version of that rule passed the hand-written tests. Random scenarios, numbered as at commit 125057b, found what was wrong with it:

| Seed | Fault | Correction |
|---|---|---|
| 1104 | With 4 of 9 stepped and 3 paused, a right floodfill counted itself toward the majority of 5, and adopted the wrong median. | It counts only for the time of its own system clock. |
| 432 | 18 of 36 stepped, and can be 17 of a sample of 32. Publishers that take their time supersede live records with expired ones. | A majority also needs two thirds of those that are not silent. |
| 684 | A step of 50 s left routers unverified during an outage. | A step within the skew needs no quorum. |

Our first guess for 1104 was the publish time, which follows three quarters of the peers that reply, and could move by a whole skew. Ignoring
offsets of over twice the skew closed that hole, and changed nothing in the seed.

## Agreement with the replicas

A sample can be wrong, so the replicas that answer must share the reader's time. The sizes below are calculated. A cell of 224 bytes has 176
for the response to a lookup of a missing key, whose 7 answers took 161.

| Option | Cost | Verdict |
|---|---|---|
| The reader's time in the query | 4 bytes per target | It reveals the reader's clock offset (R12). |
| The time in the query's nonce, which replicas already check | None | It bounds the difference only to about 3 skews, and not at all through a proxy. |
| The replica's time as 32 bits | 189 bytes | Every such response would take a cell of 432. |
| **21 bits of seconds, 5 of them in the reply code** | 175 bytes | Chosen. An error within a minute of a multiple of 24 days passes this one check. |

With all floodfills stepped, a reader with a right clock adopted their median and reported `NOT_FOUND`. A result must now hold by the system
clock too. The price is that a reader whose system clock is behind gets `UNAVAILABLE` for a record that has just expired.

## What remained

If the reader's own clock, most floodfills and a read quorum step together, the reader reports by that time. Not built: withholding every
`NOT_FOUND` for a retention after a jump, which would refuse missing keys after every suspend of a whole network.
[A majority's clock step](majority-clock-steps.md) has the narrower rules that followed.

## Limits of clock verification

- A time that a router's system clock and most floodfills share is the network's time for that router. A record that has expired by it is
  `NOT_FOUND` until the clocks are right, unless the router knows of a recent step beyond the skew. A record that is signed by it is real: if that time was behind by a step of which its publisher does not know, the record may have expired
  when it supersedes a live one, and if it was ahead, lookups are `UNAVAILABLE` until the next publish.
- A step that happens while most floodfills are stopped looks like downtime, unless it leads behind their stored times. A router that starts on such a time may read an epoch that lacks the key, or save in one
  that later readers do not use. So may any router once the error has lasted for a retention.
- Among more floodfills than are asked, a sample can mistake nearly half of them for a majority if the others are silent.
- A router that starts on a wrong clock while two thirds of the floodfills have another wrong time, or whose floodfills stay wrong for as long as their error, follows
  them until its first poll after their correction, up to 25 s later. Its lookups are `UNAVAILABLE` meanwhile.
- If both of a machine's clocks stop, as in a frozen virtual machine, the router notices at its next poll. If most floodfills have restarted since, it
  is `UNAVAILABLE` until its system clock is corrected, or they have run for as long as it was stopped.
