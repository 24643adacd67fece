package net.redwater.netdb.testbed.history;

/** All occurrences of one kind of anonymity violation on one router, with the time and detail of the first. */
public record Leak(Kind kind, long count, long firstTimeMicros, String detail) {
    /** What a router exposed. */
    public enum Kind {
        /** A query left the router that generated its ephemeral key, so the floodfill saw origin and key (R11). */
        DIRECT_QUERY,
        /** A lookup or a service's publish succeeded although no request entered a tunnel meanwhile (R10, R11). */
        NO_TUNNEL_USED,
        /** A request is addressed to its tunnel's first hop, which thus sees origin and key (R11). */
        FIRST_HOP_TARGETED,
        /** A tunnel has fewer than 3 distinct relays (R11). */
        TOO_FEW_RELAYS,
        /** A routing key appears unencrypted in a datagram (R11). */
        CLEARTEXT_KEY,
        /** Bytes of a received cell appear in a sent datagram, so an observer can link the two (R11). */
        REPEATED_CELL_BYTES,
        /** Two identities used one tunnel (R12). */
        SHARED_TUNNEL
    }
}
