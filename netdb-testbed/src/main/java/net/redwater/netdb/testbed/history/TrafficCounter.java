package net.redwater.netdb.testbed.history;

/** A quantity that is summed per second. Bytes include IP and UDP headers. */
public enum TrafficCounter {
    DATAGRAMS,
    TOTAL_BYTES,
    /** Cells, builds and acknowledgments on the links of tunnels; their content is not observable. */
    TUNNEL_BYTES,
    /** Lookups between last relays and floodfills, and the requests to and from proxies. */
    LOOKUP_BYTES,
    /** Stores between publishers or their last relays and floodfills. */
    STORE_BYTES,
    /** Stores between floodfills. */
    FLOOD_BYTES,
    /** Comparison of key ranges and the resulting record transfers between floodfills. */
    RECONCILIATION_BYTES
}
