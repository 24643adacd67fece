package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits how often one identity asks overloaded replicas again. Successes earn most of the budget, so retries become rarer
 * as more operations fail, and a backlog drains once they succeed again.
 */
final class RetryBudget {
    private static final double BURST_RETRY_COUNT = 10;
    private static final double RETRIES_PER_OPERATION = 0.1;
    private static final double RETRIES_PER_SUCCESS = 0.6;

    /** Lets an identity that rarely asks, such as a service, always retry. */
    private static final double RETRIES_PER_MILLI = 1.0 / 5000;

    private final Clock clock;
    private final LeakyBucket recentRetries;

    RetryBudget(Clock clock) {
        this.clock = clock;
        recentRetries = new LeakyBucket(RETRIES_PER_MILLI, clock.getMonotonicMillis());
    }

    void recordOperationStart() {
        recentRetries.addAmount(-RETRIES_PER_OPERATION, clock.getMonotonicMillis());
    }

    /** A retry that succeeds also gets its token back, so the budget grows with each round trip while retries work. */
    void recordSuccess(boolean byRetry) {
        recentRetries.addAmount(-RETRIES_PER_SUCCESS - (byRetry ? 1 : 0), clock.getMonotonicMillis());
    }

    /** Returns whether an operation may ask overloaded replicas again. */
    boolean acquireRetryAfterBusy() {
        return recentRetries.addWithinCapacity(1, BURST_RETRY_COUNT, clock.getMonotonicMillis());
    }
}
