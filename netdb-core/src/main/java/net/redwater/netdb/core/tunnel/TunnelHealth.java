package net.redwater.netdb.core.tunnel;

/** What the origin knows about a tunnel, from the most to the least preferred. */
enum TunnelHealth {
    RESPONSIVE,
    /** Another tunnel of the pool is suspect, and a probe is in flight. */
    UNVERIFIED,
    /** It was built after a failure or has refused a small probe, and a full-size probe is in flight. */
    NEW,
    /** The last relay's answer is overdue, and the deciding probe is in flight. */
    SUSPECT,
    FAILED
}
