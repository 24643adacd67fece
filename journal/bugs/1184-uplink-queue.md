# Bug 1184: a slow uplink's queue exceeds its target with some seeds (open)

**Found by** a model that ran `UplinkRateEstimatorTest` with other seeds. **Open.**

With seeds 1 to 200 the longest queue exceeds 500 ms three times, with 501, 504 and 506 ms. One seed has a utilization of 0.798 for 0.8. The other tests of the class pass with all 200,
including the one that was suspected to depend on a sawtooth's phase. No call is known to fail for this, and the estimator's constants were not changed to fit these seeds.

**Test.** `UplinkRateEstimatorTest.slowLinkHasAShortQueueWithEverySeed`, which is expected to fail.
