package net.redwater.netdb.testbed.checker;

import net.redwater.netdb.testbed.history.Operation;

/**
 * The scenario's limits on time.
 *
 * @param usualErrorMillis how far a clock without a step can be from true time
 * @param maxErrorMillis how far a clock can be from true time and yet be within the tolerated skew of another clock
 * @param serviceLifetimeMillis how long a service's record lives
 */
record ClockBounds(long usualErrorMillis, long maxErrorMillis, long serviceLifetimeMillis) {
    /**
     * Returns the latest expiry for which {@code lookup} may report no record. That is the reader's clock, but at most the
     * tolerated error ahead of true time. A reader whose clock has stepped back may go by the clocks of its peers.
     */
    long getExpiryCutoffMillis(Operation lookup) {
        long offsetMillis = lookup.clockOffsetMillis() < -usualErrorMillis - 1
                ? usualErrorMillis
                : Math.min(lookup.clockOffsetMillis(), maxErrorMillis);
        return lookup.endMicros() / 1000 + offsetMillis;
    }

    /** Returns the latest expiry of a record that a floodfill may have deleted. A clock that steps forward deletes nothing (R9). */
    long getDeletionCutoffMillis(long timeMicros, long wallTimeMillis) {
        return Math.min(wallTimeMillis, timeMicros / 1000 + usualErrorMillis + 1);
    }

    /** Returns the earliest expiry of a record that {@code lookup} may return. */
    long getMinExpiryMillis(Operation lookup) {
        return lookup.endMicros() / 1000 + Math.max(lookup.clockOffsetMillis(), -maxErrorMillis);
    }

    /** Returns whether the reader's clock has stepped, and the record of {@code save} has expired by that clock alone. */
    boolean isExpiryAmbiguous(Operation lookup, Operation save) {
        return lookup.clockOffsetMillis() > usualErrorMillis + 1
                && save.expiresAtMillis() <= lookup.getEndWallTimeMillis()
                && save.expiresAtMillis() > lookup.startMicros() / 1000 - usualErrorMillis;
    }

    /** Returns the expiry of a service's publish, which the history has only if it was saved. */
    long getExpiryMillis(Operation publish) {
        return publish.expiresAtMillis() != 0
                ? publish.expiresAtMillis()
                : publish.getStartWallTimeMillis() + serviceLifetimeMillis;
    }
}
