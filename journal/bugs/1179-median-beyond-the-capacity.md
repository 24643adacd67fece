# Bug 1179: far beyond the capacity, the median success takes over a second (open)

**Found by** the model that listed weakened tests. `ProcessorOverloadTest` allows 1,500 ms for the former 1,000, and had no limit on failures at 3.5 times the load.

**Restored.** The limit of 2% applies at 3.5 times the load too. With 8 shifts of the routers' random draws, 36 to 142 lookups failed, of the 224 that it allows.

**Cause of the median.** It includes the calls that wait through the surge and succeed after it (O3). With those 8 shifts it is 1,196 to 1,286 ms, and 906 to 982 ms for the calls that end within the surge.

**Attempt.** A congested identity sends one attempt at a time for calls older than 2.5 s. The median fell to 954 ms, but the failed lookups rose from 8,719 to 12,088, so we rejected it.

**Other seeds.** 3 of 11 seeds fail the test, none by its median, which was at most 1,409 ms. The seed draws the hosts' speeds, so the capacity is 921 to 1,183 lookups a second, while the test's loads are fixed.
Seeds 4 and 9 cannot carry 3 times the load, and seed 5 is not saturated at 3.5 times. A change of timing keeps the speeds: all 8 shifts met the limits on failures, goodput and latency at 3, 3.5 and 8 times the load.

**Test.** `ProcessorOverloadTest.medianSuccessTakesUnderASecondFarBeyondTheCapacity`, expected to fail.
