package net.redwater.netdb.testbed.checker;

import net.redwater.netdb.testbed.history.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The scenario's limits on time.
 *
 * @param usualErrorMillis how far a clock without a step can be from true time
 * @param maxErrorMillis how far a clock can be from true time and yet be within the tolerated skew of another clock
 * @param serviceLifetimeMillis how long a service's record lives
 * @param maxRetentionMillis how long a replica keeps any record
 */
record ClockBounds(long usualErrorMillis, long maxErrorMillis, long serviceLifetimeMillis, long maxRetentionMillis) {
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

    /**
     * Returns whether the record that {@code lookup} returned had expired, by the reader's clock or in true time beyond the
     * tolerated error. A publisher's clock that is far behind understates the expiry, so the true time of {@code publish} counts too.
     */
    boolean isExpired(Operation lookup, @Nullable Operation publish) {
        return lookup.expiresAtMillis() < lookup.getEndWallTimeMillis()
                || getTrueExpiryMillis(lookup.expiresAtMillis(), publish) < lookup.endMicros() / 1000 - maxErrorMillis;
    }

    /** Returns {@code expiresAtMillis}, or the end of a lifetime from {@code publish} if a wrong clock has understated it. */
    long getTrueExpiryMillis(long expiresAtMillis, @Nullable Operation publish) {
        long lifetimeEndMillis = publish == null ? 0 : publish.startMicros() / 1000 + serviceLifetimeMillis;
        return lifetimeEndMillis - expiresAtMillis > maxErrorMillis ? lifetimeEndMillis : expiresAtMillis;
    }

    long getMaxSkewMillis() {
        return maxErrorMillis - usualErrorMillis;
    }

    /** Returns whether the reader's clock has stepped, and the record of {@code save} has expired by that clock alone. */
    boolean isExpiryAmbiguous(Operation lookup, Operation save) {
        return lookup.clockOffsetMillis() > usualErrorMillis + 1
                && save.expiresAtMillis() <= lookup.getEndWallTimeMillis()
                && save.expiresAtMillis() > lookup.startMicros() / 1000 - usualErrorMillis;
    }

    /** Returns whether the record of {@code publish} had expired when it began, on every clock within the tolerated error. */
    boolean isExpiredAtStart(Operation publish) {
        return getExpiryMillis(publish) <= publish.startMicros() / 1000 - maxErrorMillis;
    }

    /** Returns the expiry of the record of {@code publish}, or that of a service's record from its start if it signed none. */
    long getExpiryMillis(Operation publish) {
        return publish.expiresAtMillis() != 0
                ? publish.expiresAtMillis()
                : publish.getStartWallTimeMillis() + serviceLifetimeMillis;
    }
}
