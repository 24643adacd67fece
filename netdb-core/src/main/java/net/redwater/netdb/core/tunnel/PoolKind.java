package net.redwater.netdb.core.tunnel;

/** How a {@link TunnelPool} provisions its tunnels. */
public enum PoolKind {
    /** Keeps two tunnels on each first hop ready at all times, because a lookup must not wait for a build. */
    CLIENT(4),
    /** Builds one tunnel on each first hop while there is demand, and holds no tunnel or timer otherwise. */
    SERVICE(2);

    private final int tunnelCount;

    PoolKind(int tunnelCount) {
        this.tunnelCount = tunnelCount;
    }

    int getTunnelCount() {
        return tunnelCount;
    }
}
