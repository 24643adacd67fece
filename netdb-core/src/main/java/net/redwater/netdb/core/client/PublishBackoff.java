package net.redwater.netdb.core.client;

import java.util.random.RandomGenerator;

/**
 * Spaces the attempts and the retries of one publisher exponentially. Saturated replicas and relays are silent rather than
 * busy, and every attempt asks all replicas, so publishers that retried at a constant rate would keep them saturated.
 */
final class PublishBackoff {
    /** The doubling intervals leave time for 5 attempts of a publish. */
    private static final long FIRST_ATTEMPT_INTERVAL_MILLIS = 400;

    /** This leaves time for 3 attempts, two of them far enough apart to establish silence (R6). */
    private static final int MAX_ATTEMPT_EXPONENT = 2;

    private static final long MIN_RETRY_DELAY_MILLIS = 750;
    private static final int MAX_RETRY_EXPONENT = 5;

    private final RandomGenerator random;
    private int failureCount;
    private boolean attemptSent;

    PublishBackoff(RandomGenerator random) {
        this.random = random;
    }

    /** Records an attempt whose query was sent {@code repetitionCount} times before, and returns the least time to the next. */
    long recordAttempt(int repetitionCount) {
        attemptSent = true;
        return addJitter(
                FIRST_ATTEMPT_INTERVAL_MILLIS << (repetitionCount + Math.min(failureCount, MAX_ATTEMPT_EXPONENT)));
    }

    /** A publish that found no tunnel or table does not count, so that a record is saved soon after an outage ends. */
    void recordResult(OperationResult result) {
        if (result instanceof OperationResult.Saved) {
            failureCount = 0;
        } else if (attemptSent || result instanceof OperationResult.Busy) {
            failureCount = Math.min(failureCount + 1, MAX_RETRY_EXPONENT);
        }
        attemptSent = false;
    }

    /** Returns the delay before a failed publish is repeated. {@code limitMillis} caps its growth, before the jitter. */
    long generateRetryDelayMillis(long limitMillis) {
        return addJitter(
                Math.max(MIN_RETRY_DELAY_MILLIS, Math.min(limitMillis, MIN_RETRY_DELAY_MILLIS << failureCount)));
    }

    private long addJitter(long millis) {
        return random.nextLong(millis * 4 / 5, millis * 6 / 5);
    }
}
