package net.redwater.netdb.core.overload;

/** What every layer asks its router before it starts work of its own (O2). */
@FunctionalInterface
public interface Admission {
    /** The admission of a router that is never overloaded. */
    Admission UNLIMITED = priority -> true;

    /**
     * Returns whether work of {@code priority} may start now. An overloaded router admits a random fraction of each
     * priority, so ask once per unit of work. The answer for {@link Priority#OPTIONAL} is not random, and stays false for
     * some seconds after a standing queue, so it also tells whether the router has slack.
     */
    boolean mayStart(Priority priority);

    /** Returns 0 without a standing queue at the processor or the uplink, and up to 1 as one grows. It precedes refusals. */
    default double getPressure() {
        return 0;
    }

    /** Returns whether work that can wait should: from a standing processor delay of about 7 ms, far below that of refusals. */
    default boolean hasStandingQueue() {
        return getPressure() >= 0.1;
    }

    /** Returns the {@link PathDelay} that all round trips of this router share, or 0 on a usual path. */
    default long getPathDelayMillis() {
        return 0;
    }

    /** Returns what a timeout adds for one round trip: the path delay, bounded, and a margin for its variation (O4). */
    default long getTimeoutExtensionMillis() {
        return Math.min(PathDelay.MAX_MILLIS, getPathDelayMillis() * 9 / 8);
    }

    /** Returns whether the processor or the uplink has had a standing queue for seconds, or the thread keeps stalling. */
    default boolean isOverloaded() {
        return false;
    }
}
