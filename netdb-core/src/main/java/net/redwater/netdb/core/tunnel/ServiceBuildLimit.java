package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.RecentLag;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits the builds of all of a router's services together while its thread is busy. After a restart they all publish at
 * once, and their refused builds would displace the lookups; see journal/pacing.md.
 */
final class ServiceBuildLimit {
    private static final int BURST_BUILD_COUNT = 4;
    private static final double BUILDS_PER_MILLI = 1.0 / 2000;

    private final Clock clock;
    private final RecentLag recentLag;
    private final LeakyBucket recentBuilds;

    ServiceBuildLimit(Clock clock, RecentLag recentLag) {
        this.clock = clock;
        this.recentLag = recentLag;
        recentBuilds = new LeakyBucket(BUILDS_PER_MILLI, clock.getMonotonicMillis());
    }

    /** Returns whether a pool of {@code kind} may start a build. */
    boolean acquireBuild(PoolKind kind) {
        return kind != PoolKind.SERVICE
                || recentBuilds.addWithinCapacity(1, BURST_BUILD_COUNT, clock.getMonotonicMillis())
                || !recentLag.wasThreadBusy();
    }

    /** Refunds a build, so that a router with many services is limited only in concurrency while its builds succeed. */
    void recordSuccess(PoolKind kind) {
        if (kind == PoolKind.SERVICE) {
            recentBuilds.addAmount(-1, clock.getMonotonicMillis());
        }
    }
}
