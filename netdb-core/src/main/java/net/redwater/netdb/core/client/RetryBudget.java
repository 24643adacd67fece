package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits one identity's hedges and retries while there is evidence of overload. Successes earn most of the budget, so
 * retries become rarer as more operations fail, and a backlog drains once they succeed again. Without such evidence
 * there is no limit, because retries are then what overcomes crashed and hostile routers.
 */
final class RetryBudget {
    private static final double BURST_RETRY_COUNT = 3;

    /** One tunnel that fails or refuses affects all pending operations at once. */
    private static final int PENDING_OPERATIONS_PER_BURST_RETRY = 8;

    /** These retries wait for {@code retry_after}, and an operation ends if it gets none. */
    private static final double BURST_BUSY_RETRY_COUNT = 10;

    private static final long STARVATION_MILLIS = 2500;

    private static final double RETRIES_PER_OPERATION = 0.1;
    private static final double RETRIES_PER_SUCCESS = 0.6;

    /** Lets an identity that rarely asks, such as a service, always retry. */
    private static final double RETRIES_PER_MILLI = 1.0 / 5000;

    /** Longer than an operation, so that the backlog of one overload cannot start the next. */
    private static final long OVERLOAD_RETENTION_MILLIS = 30_000;

    private final Clock clock;
    private final LeakyBucket recentRetries;
    private int pendingOperationCount;
    private long limitedUntilMillis = Long.MIN_VALUE;

    RetryBudget(Clock clock) {
        this.clock = clock;
        recentRetries = new LeakyBucket(RETRIES_PER_MILLI, clock.getMonotonicMillis());
    }

    void recordOperationStart() {
        pendingOperationCount++;
        recentRetries.addAmount(-RETRIES_PER_OPERATION, clock.getMonotonicMillis());
    }

    void recordOperationEnd() {
        pendingOperationCount--;
    }

    /** A retry that succeeds also gets its token back, so the budget grows with each round trip while retries work. */
    void recordSuccess(boolean byRetry) {
        recentRetries.addAmount(-RETRIES_PER_SUCCESS - (byRetry ? 1 : 0), clock.getMonotonicMillis());
    }

    /** Records that this router's thread or a relay is overloaded. */
    void recordOverload() {
        limitedUntilMillis = clock.getMonotonicMillis() + OVERLOAD_RETENTION_MILLIS;
    }

    /** Returns whether an operation may ask overloaded replicas again. */
    boolean acquireRetryAfterBusy() {
        return recentRetries.addWithinCapacity(1, BURST_BUSY_RETRY_COUNT, clock.getMonotonicMillis());
    }

    /**
     * Returns whether an operation may send another attempt, {@code elapsedMillis} after its last. Unlimited ones are counted
     * too. One that has waited long may overdraw, because otherwise newer operations could take every token before it.
     */
    boolean acquireRetry(long elapsedMillis) {
        long nowMillis = clock.getMonotonicMillis();
        double capacity = Math.max(
                (double) pendingOperationCount / PENDING_OPERATIONS_PER_BURST_RETRY,
                elapsedMillis < STARVATION_MILLIS ? BURST_RETRY_COUNT : BURST_BUSY_RETRY_COUNT);
        return recentRetries.addWithinCapacity(1, capacity, nowMillis) || nowMillis >= limitedUntilMillis;
    }
}
