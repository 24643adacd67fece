package net.redwater.netdb.core.exchange;

/**
 * Estimates when a reply is late, with the smoothed mean and deviation of RFC 6298. One estimate covers all floodfills,
 * because a router rarely queries the same one twice.
 */
final class ReplyDelayEstimator {
    private static final long INITIAL_HEDGE_DELAY_MILLIS = 250;
    private static final long MIN_HEDGE_DELAY_MILLIS = 4;
    private static final long MAX_HEDGE_DELAY_MILLIS = 1000;

    /** A small deviation is jitter, which has a long tail. A large one comes from distance, and 2 of it suffice. */
    private static final double MAX_JITTER_MARGIN_MILLIS = 40;

    private double meanMillis = -1;
    private double deviationMillis;
    private long hedgeDelayMillis = INITIAL_HEDGE_DELAY_MILLIS;

    void addSample(long roundTripMillis) {
        // The cap limits the influence of a stalling floodfill, and still lets the estimate grow exponentially.
        double sampleMillis = (double) Math.min(roundTripMillis, 2 * hedgeDelayMillis);
        if (meanMillis < 0) {
            meanMillis = sampleMillis;
            deviationMillis = sampleMillis / 2;
        } else {
            // A gain of 1/16 spans several requests; the replies to one request arrive sorted by round trip.
            deviationMillis += (Math.abs(sampleMillis - meanMillis) - deviationMillis) / 16;
            meanMillis += (sampleMillis - meanMillis) / 16;
        }
        double marginMillis = Math.max(2 * deviationMillis, Math.min(4 * deviationMillis, MAX_JITTER_MARGIN_MILLIS));
        long estimateMillis = (long) Math.ceil(meanMillis + marginMillis);
        hedgeDelayMillis = Math.max(MIN_HEDGE_DELAY_MILLIS, Math.min(MAX_HEDGE_DELAY_MILLIS, estimateMillis));
    }

    long getHedgeDelayMillis() {
        return hedgeDelayMillis;
    }
}
