package net.redwater.netdb.core.client;

import net.redwater.netdb.core.runtime.Clock;

/** Limits the retries with which one identity answers overload to a fraction of its operations. */
final class RetryBudget {
    private static final double MAX_RETRY_COUNT = 10;
    private static final double RETRIES_PER_OPERATION = 0.1;

    /** Lets an identity that rarely asks, such as a service, always retry. */
    private static final double RETRIES_PER_MILLI = 1.0 / 5000;

    private final Clock clock;
    private double retryCount = MAX_RETRY_COUNT;
    private long refilledAtMillis;

    RetryBudget(Clock clock) {
        this.clock = clock;
        refilledAtMillis = clock.getMonotonicMillis();
    }

    void recordOperation() {
        addRetries(RETRIES_PER_OPERATION);
    }

    boolean acquireRetry() {
        long nowMillis = clock.getMonotonicMillis();
        addRetries((double) (nowMillis - refilledAtMillis) * RETRIES_PER_MILLI);
        refilledAtMillis = nowMillis;
        if (retryCount < 1) {
            return false;
        }
        retryCount--;
        return true;
    }

    private void addRetries(double count) {
        retryCount = Math.min(MAX_RETRY_COUNT, retryCount + count);
    }
}
