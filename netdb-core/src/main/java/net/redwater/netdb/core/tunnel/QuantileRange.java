package net.redwater.netdb.core.tunnel;

/**
 * The quantiles, from 0 to 1, that one tunnel's round trip covers among those of the tunnels that carry its pool's first attempts.
 * Ranks bound the share of slow tunnels, and so the cost of their redundancy, however relays delay them.
 */
public record QuantileRange(double min, double max) {
    /** The range of a pool's only tunnel, and of tunnels whose round trips are all equal. */
    public static final QuantileRange ALL = new QuantileRange(0, 1);
}
