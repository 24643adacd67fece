package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.SerialLimit;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.LinkTable;

/** The router-wide collaborators of the tunnels that a router originates. None of them learns from lookups (R12). */
record OriginContext(
        Environment environment,
        NetworkParameters parameters,
        Exchange exchange,
        LinkTable links,
        RelaySelector selector,
        FirstHopSet firstHops,
        FloodfillFallback fallback,
        SerialLimit buildLimit,

        TunnelStatistics statistics) {
    boolean mayStart(Priority priority) {
        return exchange.getLoadControl().mayStart(priority);
    }

    /** Round-trip estimates of tunnels exclude this, and their timeouts add it (O4). */
    long getExtensionMillis() {
        return exchange.getLoadControl().getTimeoutExtensionMillis();
    }

    /** Returns the time since {@code startMillis} without the path delay. */
    long getNetRoundTripMillis(long startMillis) {
        return Math.max(
                0, getNowMillis() - startMillis - exchange.getLoadControl().getPathDelayMillis());
    }

    long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
