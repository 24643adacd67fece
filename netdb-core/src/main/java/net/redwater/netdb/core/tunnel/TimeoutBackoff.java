package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Extends the timeouts of one pool's tunnels after an answer has arrived late. Queues delay answers, while a broken
 * relay delivers none. So overload makes a pool probe and rebuild less, and failover after a crash stays fast.
 *
 * <p>It is not shared between pools, because a last relay could then delay one identity's answers and observe the
 * timeouts of another (R12).
 */
final class TimeoutBackoff {
    private static final long BASE_MARGIN_MILLIS = 150;

    /** A relay can stall on purpose, and failover must still fit into an operation. */
    private static final int MAX_EXPONENT = 3;

    /** Under lasting delay there is one spurious timeout per half-life, whose probes cost as much as idle probes do. */
    private static final long HALF_LIFE_MILLIS = 30_000;

    private final Clock clock;
    private final LeakyBucket exponent;

    TimeoutBackoff(Clock clock) {
        this.clock = clock;
        exponent = new LeakyBucket(1.0 / HALF_LIFE_MILLIS, clock.getMonotonicMillis());
    }

    void recordSpuriousTimeout() {
        long nowMillis = clock.getMonotonicMillis();
        exponent.addAmount(Math.min(1, MAX_EXPONENT - exponent.getLevel(nowMillis)), nowMillis);
    }

    /** Returns the time to add to each timeout, from 0 to 1,050 ms. */
    long getMarginMillis() {
        return Math.round(BASE_MARGIN_MILLIS * (StrictMath.pow(2, exponent.getLevel(clock.getMonotonicMillis())) - 1));
    }
}
