package net.redwater.netdb.core.client;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LagThresholds;

/** Decides whether an overload of this router or of its relays allows one operation another attempt. */
final class AttemptThrottle {
    /** In an overload, an attempt with less time left would cost the relays as much as any other, and end too late. */
    private static final long MIN_REMAINING_MILLIS = 900;

    private final Environment environment;
    private final AttemptPacer pacer;
    private boolean overloadSeen;

    AttemptThrottle(Environment environment, AttemptPacer pacer) {
        this.environment = environment;
        this.pacer = pacer;
    }

    /** Returns whether this router's thread or a relay has been overloaded during the operation. */
    boolean hasSeenOverload() {
        return overloadSeen;
    }

    void recordRefusal() {
        overloadSeen = true;
        pacer.recordRefusal();
    }

    /** Records any overload of this router's thread, and returns whether its lag allows an attempt. */
    boolean checkThreadLag() {
        if (environment.scheduler().isOverloaded()) {
            overloadSeen = true;
            pacer.recordOverload();
        }
        return environment.scheduler().getLagMillis() <= LagThresholds.DEFER_OWN_ATTEMPTS_MILLIS;
    }

    /** Returns whether an attempt may start now. Otherwise the caller must use {@link #awaitAttempt}. */
    boolean acquireAttempt(long deadlineMillis) {
        return !isTooLate(deadlineMillis) && pacer.acquireToken();
    }

    /** Runs {@code task} when an attempt may start, unless that would be too late. */
    Cancellable awaitAttempt(long deadlineMillis, Runnable task) {
        overloadSeen = true;
        return isTooLate(deadlineMillis) ? Cancellable.NONE : pacer.awaitToken(deadlineMillis, task);
    }

    private boolean isTooLate(long deadlineMillis) {
        return overloadSeen && deadlineMillis - environment.clock().getMonotonicMillis() < MIN_REMAINING_MILLIS;
    }
}
