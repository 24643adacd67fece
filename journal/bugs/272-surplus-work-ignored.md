# Bug 272: a store that paid more than the price had no better chance

**Found by** a model that looked for the reason why `StoreOverloadTest.floodOfValidStoresStopsNeitherRepublishingNorLookups` fails for some seeds. One of 18 had a `BUSY` publish.

**Cause.** In a flood of stores a replica's flood share has only its reservation, which is one record a second at 32 KB/s. The attacker's paid stores keep it full, and each replica gave the next room to
the first paid store. A publish needs room on 6 replicas, so it took attempts of 1.5 s until it was lucky, even with 25 bits at prices of 14 to 19.

**Fix.** Each bit above the load price, up to 3, lets a store use one more burst of the reservation. The reservation's rate and the threshold for borrowing are unchanged.

**Test.** `OverpaidStoreTest`. In the unchanged scenario with 18 seeds, which have 108 publishes:

| | Failed | Over 6 s | Slowest save |
|---|---|---|---|
| Before | 1 | 14 | 8.1 s |
| Now | 0 | 2 | 7.4 s |

Solving a price takes a random time, so a failure stays possible.

**Cost.** A burst of stores can take 1.6 s of an uplink's time instead of 0.4 s, if they pay 8 times the price. One more hash per priced store.

| Failed attempt | Result |
|---|---|
| Only stores that pay the current price raise it | Slowest save 7.2 s in 7 seeds, with prices as high as before |
| That, and paid stores skip the fair admission of the store share | 1 failure in 7 seeds |
| Every query pays for 8 s after the store share has refused one | Slowest save 7.8 s in 11 seeds |
| Surplus bits also raise the threshold for borrowing | Slowest save 6.7 s in 11 seeds. Rejected: overpaid stores could displace lookups. |
