package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits one identity's fast hedges. Overloaded relays lose requests as hostile ones do, so the budget covers the few
 * seconds in which a pool replaces its tunnels, and adds little to a lasting overload.
 */
final class FastHedgeBudget {
    private static final double BURST_HEDGE_COUNT = 96;

    /** In an outage every repeat is lost, so part of the budget is reserved for the tunnels that are built afterwards. */
    private static final double BURST_REPEAT_COUNT = 64;

    private static final double HEDGES_PER_MILLI = 1.0 / 5000;

    private final Clock clock;
    private final LeakyBucket recentHedges;

    FastHedgeBudget(Clock clock) {
        this.clock = clock;
        recentHedges = new LeakyBucket(HEDGES_PER_MILLI, clock.getMonotonicMillis());
    }

    /** {@code repeat} is whether the operation has used the tunnel before. */
    boolean allowsHedge(boolean repeat) {
        return recentHedges.getLevel(clock.getMonotonicMillis()) + 1
                <= (repeat ? BURST_REPEAT_COUNT : BURST_HEDGE_COUNT);
    }

    void recordHedge() {
        recentHedges.addAmount(1, clock.getMonotonicMillis());
    }
}
