package net.redwater.netdb.core.tunnel;

import java.util.random.RandomGenerator;

/** How a {@link TunnelPool} provisions its tunnels. */
public enum PoolKind {
    /** Keeps two tunnels on each first hop ready at all times, because a lookup must not wait for a build. */
    CLIENT(4, 10 * 60_000),
    /**
     * Builds one tunnel on each first hop while there is demand, and holds no tunnel or timer otherwise. Retries keep up
     * the demand, so without the short lifetime two last relays that discard stores would be kept until the record lapsed.
     */
    SERVICE(2, 6_000);

    private final int tunnelCount;
    private final long meanLifetimeMillis;

    PoolKind(int tunnelCount, long meanLifetimeMillis) {
        this.tunnelCount = tunnelCount;
        this.meanLifetimeMillis = meanLifetimeMillis;
    }

    long generateLifetimeMillis(RandomGenerator random) {
        return random.nextLong(meanLifetimeMillis * 4 / 5, meanLifetimeMillis * 6 / 5);
    }

    int getTunnelCount() {
        return tunnelCount;
    }
}
