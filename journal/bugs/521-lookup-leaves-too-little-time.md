# Bug 521: a publish's lookup leaves its store too little time

Open. With links of 200 to 400 ms, building the service's tunnel and looking its record up take about 4 of a call's 10 s. If the tunnel then breaks, the rest may not suffice for another
tunnel and the store. With 30% of the relays suspended, 5 of 30 seeds fail a publish; none did while scenarios skipped the lookup. The host retries.

[Claimed terms](../claimed-terms.md) removed the lookup from a renewal, and the scenario then failed no publish in 120 runs. The bug stays open, since a host
without a term needs a claim in the lookup's place, and a standby still needs the lookup.

**Test.** In `CombinedFaultsTest.tunnelsBreakAfterTheClaims`, services resume without a term, and 30% of the relays are suspended 2 s later. 4 of 6 seeds fail a promised publish.
