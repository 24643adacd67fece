package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.RecentLag;
import net.redwater.netdb.core.runtime.Clock;

/** Limits the builds that one pool could do without. When all relays are overloaded, builds only add load. */
final class BuildBudget {
    private static final int BUILD_COUNT = 12;
    private static final int STARVED_BUILD_COUNT = 2 * BUILD_COUNT;
    private static final double BUILDS_PER_MILLI = 1.0 / 10_000;

    private final Clock clock;
    private final RecentLag recentLag;
    private final LeakyBucket recentBuilds;

    BuildBudget(Clock clock, RecentLag recentLag) {
        this.clock = clock;
        this.recentLag = recentLag;
        recentBuilds = new LeakyBucket(BUILDS_PER_MILLI, clock.getMonotonicMillis());
    }

    /** Returns whether an optional build may start. A {@code starved} pool, whose tunnels all refuse, has a reserve. */
    boolean allowsBuild(boolean starved) {
        return !recentLag.wasThreadBusy()
                && recentBuilds.getLevel(clock.getMonotonicMillis()) + 1
                        <= (starved ? STARVED_BUILD_COUNT : BUILD_COUNT);
    }

    /** Counts any build, optional or not. */
    void recordBuild() {
        recentBuilds.addWithinCapacity(1, STARVED_BUILD_COUNT, clock.getMonotonicMillis());
    }
}
