package net.redwater.netdb.core.tunnel;

/** What the origin knows about a tunnel, from the most to the least preferred. */
enum TunnelHealth {
    RESPONSIVE,
    /** There is indirect reason for doubt, and a probe is in flight. */
    UNVERIFIED,
    /** The last relay's answer is overdue, and the deciding probe is in flight. */
    SUSPECT,
    FAILED
}
