package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits one identity's fast hedges. Overloaded relays lose requests as hostile ones do, so the budget covers the few
 * seconds in which a pool replaces its tunnels, and adds little to a lasting overload.
 */
final class FastHedgeBudget {
    private static final double BURST_HEDGE_COUNT = 64;
    private static final double HEDGES_PER_MILLI = 1.0 / 5000;

    private final Clock clock;
    private final LeakyBucket recentHedges;

    FastHedgeBudget(Clock clock) {
        this.clock = clock;
        recentHedges = new LeakyBucket(HEDGES_PER_MILLI, clock.getMonotonicMillis());
    }

    boolean allowsHedge() {
        return recentHedges.getLevel(clock.getMonotonicMillis()) + 1 <= BURST_HEDGE_COUNT;
    }

    void recordHedge() {
        recentHedges.addAmount(1, clock.getMonotonicMillis());
    }
}
