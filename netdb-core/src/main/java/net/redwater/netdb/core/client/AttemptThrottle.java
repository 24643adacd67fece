package net.redwater.netdb.core.client;

import net.redwater.netdb.core.runtime.Environment;

/** Decides whether an overload of this router, of a relay or of the replicas allows one operation another attempt. */
final class AttemptThrottle {

    /** Relays shed all work at half this lag, so beyond it this router's own operations are the cause. */
    private static final long MAX_ATTEMPT_LAG_MILLIS = 250;

    private final Environment environment;
    private final RetryBudget budget;
    private long lastAttemptMillis;
    private boolean overloadSeen;
    private boolean retryAcquired;

    AttemptThrottle(Environment environment, RetryBudget budget) {
        this.environment = environment;
        this.budget = budget;
    }

    /** Returns whether this router's thread or a relay has been overloaded during the operation. */
    boolean hasSeenOverload() {
        return overloadSeen;
    }

    void recordOverload() {
        overloadSeen = true;
        budget.recordOverload();
    }

    /** Records any overload of this router's thread, and returns whether its lag allows an attempt. */
    boolean checkThreadLag() {
        if (environment.scheduler().isOverloaded()) {
            recordOverload();
        }
        return environment.scheduler().getLagMillis() <= MAX_ATTEMPT_LAG_MILLIS;
    }

    /** Returns whether the attempt at {@code attemptIndex} may start now. The first needs no retry budget. */
    boolean acquireAttempt(int attemptIndex) {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (attemptIndex > 0 && !retryAcquired && !budget.acquireRetry(nowMillis - lastAttemptMillis)) {
            return false;
        }
        retryAcquired = false;
        lastAttemptMillis = nowMillis;
        return true;
    }

    /** Acquires the budget for the next attempt in advance, or returns false if overloaded replicas must not be asked again. */
    boolean reserveRetryAfterBusy() {
        retryAcquired = budget.acquireRetryAfterBusy();
        return retryAcquired;
    }

    /** Drops an unused {@link #reserveRetryAfterBusy reservation}, which applies only while the replicas are overloaded. */
    void clearReservation() {
        retryAcquired = false;
    }
}
