package net.redwater.netdb.testbed.checker;

/** A period in which a router is faulty. {@code untilMicros} is {@link #NEVER} if the fault is not undone. */
record FaultInterval(Kind kind, long fromMicros, long untilMicros, String description) {
    /** Later than any run, and far enough from overflow to add durations to. */
    static final long NEVER = Long.MAX_VALUE / 2;

    /** A router counts as faulty for this long after it returns. */
    static final long RECOVERY_MICROS = 5_000_000;

    /** The silence after which the network starts to remove a floodfill. */
    static final long REMOVAL_TIMEOUT_MICROS = 60_000_000;

    enum Kind {
        /** Crashed with its disk kept, paused, or cut off. */
        UNREACHABLE,
        /** Crashed, and restarted with an old or empty disk. */
        DISK_LOSS,
        /** Misbehaving as a floodfill. */
        HOSTILE
    }

    boolean overlaps(long startMicros, long endMicros) {
        return fromMicros <= endMicros && startMicros < untilMicros + RECOVERY_MICROS;
    }

    /**
     * Returns whether data acknowledged after {@code startMicros} may be gone at {@code endMicros}: the router has
     * returned from a disk loss or from misbehaving, or has quit and been removed.
     */
    boolean losesData(long startMicros, long endMicros) {
        if (untilMicros == NEVER) {
            return kind != Kind.HOSTILE
                    && fromMicros >= startMicros
                    && fromMicros + REMOVAL_TIMEOUT_MICROS <= endMicros;
        }
        return kind != Kind.UNREACHABLE && untilMicros >= startMicros && untilMicros <= endMicros;
    }
}
