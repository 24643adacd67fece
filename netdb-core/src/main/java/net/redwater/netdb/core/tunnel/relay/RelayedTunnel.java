package net.redwater.netdb.core.tunnel.relay;

/** An entry in the table of a {@link RelayService}. */
interface RelayedTunnel {
    /** Returns the monotonic time from which the entry may be closed. */
    long getExpiryMillis();

    /** Releases the links, and removes the entry from the table. */
    void close();
}
