package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/** Limits the retries with which one identity answers overload to a fraction of its operations. */
final class RetryBudget {
    private static final double MAX_RETRY_COUNT = 10;
    private static final double RETRIES_PER_OPERATION = 0.1;

    /** Lets an identity that rarely asks, such as a service, always retry. */
    private static final double RETRIES_PER_MILLI = 1.0 / 5000;

    /** Longer than an operation, so that the backlog of one overload cannot start the next. */
    private static final long LAG_RETENTION_MILLIS = 30_000;

    private final Clock clock;
    private final LeakyBucket recentRetries;
    private long restrictedUntilMillis = Long.MIN_VALUE;

    RetryBudget(Clock clock) {
        this.clock = clock;
        recentRetries = new LeakyBucket(RETRIES_PER_MILLI, clock.getMonotonicMillis());
    }

    void recordOperation() {
        recentRetries.addAmount(-RETRIES_PER_OPERATION, clock.getMonotonicMillis());
    }

    /** Records that this router's thread is behind with its work. */
    void recordLag() {
        restrictedUntilMillis = clock.getMonotonicMillis() + LAG_RETENTION_MILLIS;
    }

    /**
     * Returns whether an operation may send an attempt other than its first. That is free unless the thread was recently
     * behind: if its peers are saturated too, they are silent instead of BUSY, and hedges would keep them so.
     */
    boolean acquireFurtherAttempt() {
        return clock.getMonotonicMillis() >= restrictedUntilMillis || acquireRetry();
    }

    boolean acquireRetry() {
        return recentRetries.addWithinCapacity(1, MAX_RETRY_COUNT, clock.getMonotonicMillis());
    }
}
