package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LagThresholds;

/**
 * Tells whether this router's thread is so busy that it should omit optional work. A single stall does not count. The answer
 * outlasts the lag, or it would oscillate.
 */
public final class RecentLag {
    private static final long WINDOW_MILLIS = 1000;
    private static final long RETENTION_MILLIS = 5000;

    /** With {@link #MAX_SAMPLE_LAG_MILLIS}, this keeps the weight of one sample below the threshold. */
    private static final long MAX_SAMPLE_INTERVAL_MILLIS = 100;

    private static final long MAX_SAMPLE_LAG_MILLIS = 15;

    private final Environment environment;
    private final DecayingSum weightedLag;
    private long sampledAtMillis;
    private long retainedUntilMillis = Long.MIN_VALUE;

    public RecentLag(Environment environment) {
        this.environment = environment;
        sampledAtMillis = environment.clock().getMonotonicMillis();
        weightedLag = new DecayingSum(WINDOW_MILLIS, sampledAtMillis);
    }

    /** Samples the lag, and returns whether its moving average has recently been above the threshold. */
    public boolean wasThreadBusy() {
        sampleLag();
        return sampledAtMillis < retainedUntilMillis;
    }

    /** Adds the current lag to the moving average. */
    public void sampleLag() {
        long nowMillis = environment.clock().getMonotonicMillis();
        long lagMillis = Math.min(environment.scheduler().getLagMillis(), MAX_SAMPLE_LAG_MILLIS);
        long intervalMillis = Math.min(nowMillis - sampledAtMillis, MAX_SAMPLE_INTERVAL_MILLIS);
        sampledAtMillis = nowMillis;
        weightedLag.addAmount((double) (lagMillis * intervalMillis), nowMillis);
        if (weightedLag.getSum(nowMillis) > LagThresholds.OMIT_OPTIONAL_WORK_MILLIS * WINDOW_MILLIS) {
            retainedUntilMillis = nowMillis + RETENTION_MILLIS;
        }
    }
}
