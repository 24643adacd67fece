package net.redwater.netdb.core.exchange;

/**
 * The delays of one fan-out.
 *
 * @param hedgeDelayMillis after which a query or a pull is late, so that another floodfill is asked as well
 * @param retransmitDelayMillis after which the same floodfill is asked again
 */
record FanOutTiming(long hedgeDelayMillis, long retransmitDelayMillis) {
    /** The deadline of an action that is not scheduled. */
    static final long NEVER = Long.MAX_VALUE;

    /** On fast links a late reply usually means a busy peer, to which a retransmission would only add load. */
    private static final long MIN_RETRANSMIT_DELAY_MILLIS = 200;

    private static final long PULL_MARGIN_MILLIS = 20;

    /** Caps both delays at a third of the timeout, so that spares and retransmissions have time to be answered. */
    static FanOutTiming create(long estimatedHedgeDelayMillis, int timeoutMillis) {
        long maxDelayMillis = Math.max(1, timeoutMillis / 3);
        long retransmitDelayMillis = Math.max(MIN_RETRANSMIT_DELAY_MILLIS, estimatedHedgeDelayMillis * 3 / 2);
        return new FanOutTiming(
                Math.min(maxDelayMillis, estimatedHedgeDelayMillis), Math.min(maxDelayMillis, retransmitDelayMillis));
    }

    /** Returns when a pull is late, given that its target answered the query in {@code roundTripMillis}. */
    long getPullHedgeDelayMillis(long roundTripMillis) {
        return Math.min(hedgeDelayMillis, roundTripMillis * 5 / 4 + PULL_MARGIN_MILLIS);
    }
}
