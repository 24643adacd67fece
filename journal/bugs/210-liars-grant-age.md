# Bug 210: two liars give a new identity any age once older floodfills have been readmitted

**Found by** a model tester, on unchanged router processes of `e974ae81`. It is a regression from the fix of [bug 31](31-age-lost-after-growth.md): before that, no floodfill took an age from its peers.

**Promise.** An attacker cannot compute age, and [fresh Sybils](../../docs/threat-model.md#sybils) are no seniors, while most established floodfills are honest.

**Steps.**

1. Start 7 founders and 5 volunteers. Insert into the `state.db` of 2 founders a former member with a new key and an age of a year, so that they report that age.
2. Stop 4 honest founders, two at a time, until they are removed. Start them again, and wait for the table of 12.
3. Start the new identity without its `first-start` marker, so that it claims the age that the 2 report.

In 2 of 2 runs all 13 routers listed it as a senior. Without step 2 none did.

**Cause.** `AgeVerifier.selectWitnesses` takes the members whose activation precedes the floodfill's own opt-in. A readmission gives a member a new activation, and its former entry is skipped while it is listed.
So each honest witness that has had an outage of 75 s drops out, and the 2 liars were 2 of 3. The 5 volunteers and the liars then listed the entry, and the others followed that majority.

**Fix.** A new floodfill downloads the removed members when it opts in, from the majority of a random sample of the whole table (`FormerMemberDownload`). It asks nobody when an age is claimed.

Selecting the witnesses by a time that a readmission keeps was not built. Most of the older floodfills can still be a small minority of a table that has grown.

**Test.** `AgeWitnessTest.falseAgeIsRefusedAfterHonestWitnessesHaveBeenReadmitted`. `falseAgeIsRefused` is its control.
`JoinTest.olderFloodfillsThatAreAMinorityOfTheTableGrantNoAge` failed before the fix too. `newFloodfillsTakeNoAgeFromAMinorityOfTheTable` and `removedFloodfillReturnsWithItsAgeIfTheRemovedMembersFillSeveralPages` cover the download.
With the steps above, 0 of 13 routers now list the identity as a senior.

**Cost.** A new message. At each start in its first 2 days a volunteer fetches up to 15 pages of 50 entries every 10 s, until it has all. Above 15 floodfills, a sample can have a majority of liars, as in a poll:
with a fifth lying, for 0.4% of the volunteers (calculated). The other floodfills outvote those.
