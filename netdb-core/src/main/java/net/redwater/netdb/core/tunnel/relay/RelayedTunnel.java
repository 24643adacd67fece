package net.redwater.netdb.core.tunnel.relay;

import net.redwater.netdb.core.wire.Endpoint;

/** An entry of a {@link TunnelTable}. */
interface RelayedTunnel {
    Endpoint getPreviousHop();

    /** Returns whether the previous hop has proved that it receives datagrams at its address. */
    boolean isPreviousHopValidated();

    /** Returns the monotonic time from which the entry may be closed. */
    long getExpiryMillis();

    /** Releases the links, and removes the entry from the table. */
    void close();
}
