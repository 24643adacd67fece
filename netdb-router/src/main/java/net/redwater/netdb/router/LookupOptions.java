package net.redwater.netdb.router;

import java.time.Duration;
import java.util.Objects;

/**
 * How {@link Client#lookup(net.redwater.netdb.core.record.LookupTarget, LookupOptions)} answers. Start from {@link #DEFAULT}.
 *
 * @param timeout after it the lookup is cancelled, and is {@link Failure.Unavailable}
 * @param maxAge if positive, the result may be the answer to an earlier such lookup of the same client that began less than this long ago.
 *     It is never expired, nor older than a version that the identity has seen.
 * @param earlyLastKnown whether a key without a quorum ends early with its last known record; see {@link Client#lookupOrLastKnown}
 */
public record LookupOptions(CallTimeout timeout, Duration maxAge, boolean earlyLastKnown) {
    private static final Duration MAX_AGE_LIMIT = Duration.ofHours(1);

    /** A fresh answer within the router's own deadline. */
    public static final LookupOptions DEFAULT = new LookupOptions(CallTimeout.DEFAULT, Duration.ZERO, false);

    /** Throws {@link IllegalArgumentException} unless {@code maxAge} is 0 to 1 hour. */
    public LookupOptions {
        Objects.requireNonNull(timeout, "timeout");
        DurationRange.requireWithin("maximum age", maxAge, Duration.ZERO, MAX_AGE_LIMIT);
    }

    public LookupOptions withTimeout(CallTimeout newTimeout) {
        return new LookupOptions(newTimeout, maxAge, earlyLastKnown);
    }

    public LookupOptions withMaxAge(Duration newMaxAge) {
        return new LookupOptions(timeout, newMaxAge, earlyLastKnown);
    }

    public LookupOptions withEarlyLastKnown(boolean isEarly) {
        return new LookupOptions(timeout, maxAge, isEarly);
    }
}
