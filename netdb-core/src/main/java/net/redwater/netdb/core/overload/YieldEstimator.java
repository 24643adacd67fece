package net.redwater.netdb.core.overload;

/** Estimates the amount of later work that one unit of admitted work causes, such as pulls per offer or bytes per request. */
final class YieldEstimator {
    private static final int MAX_CAUSE_COUNT = 2048;

    private double causeCount = 1;
    private double yieldSum;

    YieldEstimator(double initialYield) {
        yieldSum = initialYield;
    }

    /** Counts one unit of admitted work, and returns the mean yield of the recent ones. */
    double recordCause() {
        if (++causeCount >= MAX_CAUSE_COUNT) {
            causeCount /= 2;
            yieldSum /= 2;
        }
        return yieldSum / causeCount;
    }

    void recordYield(double amount) {
        yieldSum += amount;
    }
}
