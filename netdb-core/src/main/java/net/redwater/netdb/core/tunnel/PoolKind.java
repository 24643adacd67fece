package net.redwater.netdb.core.tunnel;

import java.util.random.RandomGenerator;

/** How a {@link TunnelPool} provisions its tunnels. */
public enum PoolKind {
    /**
     * Keeps two tunnels on each first hop ready at all times, because a lookup must not wait for a build. While those work, it adds
     * a fifth, so that it may avoid the slowest.
     */
    CLIENT(4, TunnelRanking.TUNNELS_PER_AVOIDED_TUNNEL, 10 * 60_000),
    /**
     * Builds one tunnel when demand begins, and one on the other first hop if the demand outlasts a usual publish. It holds
     * no tunnel or timer without demand. A tunnel lasts for one failing publish: retries keep up the demand, so two last
     * relays that discard stores would otherwise be kept until the record lapsed. A third tunnel is added
     * if one is suspect before the first response.
     */
    SERVICE(2, 2, 12_000),
    /** What a service's pool becomes on a path that is too slow for builds on demand. A renewal's retries outlast a tunnel. */
    STANDING_SERVICE(2, 2, 60_000),
    /** Builds one tunnel, for one request, after which the pool is closed. */
    SINGLE_REQUEST(1, 1, 60_000);

    private final int tunnelCount;
    private final int maxTunnelCount;
    private final long meanLifetimeMillis;

    PoolKind(int tunnelCount, int maxTunnelCount, long meanLifetimeMillis) {
        this.tunnelCount = tunnelCount;
        this.maxTunnelCount = maxTunnelCount;
        this.meanLifetimeMillis = meanLifetimeMillis;
    }

    long generateLifetimeMillis(RandomGenerator random) {
        return random.nextLong(meanLifetimeMillis * 4 / 5, meanLifetimeMillis * 6 / 5);
    }

    public int getTunnelCount() {
        return tunnelCount;
    }

    /** Returns the pool's size while {@link #getTunnelCount} tunnels work. Further ones only save time, so an outage builds none. */
    public int getMaxTunnelCount() {
        return maxTunnelCount;
    }
}
