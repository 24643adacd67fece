# Bug 210: a minority of liars gave a new identity seniority

**Found by** the model tester `check-members`, in the fix of [bug 31](bug-31-age-lost-after-growth.md). 7 founders gained 5 volunteers, and 4 honest founders were removed and readmitted. 2 liars of 12 then gave a new identity an age of a year,
and all 13 routers listed it as a senior.

**Cause.** A new floodfill asked only those that were established when it opted in, and judged that by their current entries. A readmission resets the activation, so 2 liars and 1 honest founder remained.

**Fix.** A new floodfill downloads the removed members when it opts in, from the majority of a random sample of the whole table (`FormerMemberDownload`). It asks nobody when an age is claimed.

Selecting the witnesses by a time that a readmission keeps was not built. Most of the older floodfills can still be a small minority of a table that has grown.

**Tests.** `JoinTest.liarsGrantNoAgeAfterTheOtherOlderFloodfillsWereReadmitted` and `olderFloodfillsThatAreAMinorityOfTheTableGrantNoAge` failed before the fix. `newFloodfillsTakeNoAgeFromAMinorityOfTheTable` and
`removedFloodfillReturnsWithItsAgeIfTheRemovedMembersFillSeveralPages` cover the download.

**Cost.** A new message. At each start in its first 2 days a volunteer fetches up to 15 pages of 50 entries every 10 s, until it has all. Above 15 floodfills, a sample can have a majority of liars, as in a poll:
with a fifth lying, for 0.4% of the volunteers (calculated). The other floodfills outvote those.
