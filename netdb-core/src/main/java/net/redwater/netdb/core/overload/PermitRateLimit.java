package net.redwater.netdb.core.overload;

/**
 * Spreads the permits of one identity's window over its round trip. Attempts that leave together are answered together, and such a
 * batch delays the router's timers as an overload does, although the router is idle for the rest of the round trip.
 */
final class PermitRateLimit {
    /** The rate as a multiple of one window per round trip. It exceeds 1, so that the window remains the limit of the throughput. */
    private static final double RATE_FACTOR = 1.25;

    /** A window of up to this size is not spread. */
    private static final int BURST_PERMIT_COUNT = 2 * CongestionWindow.INITIAL_SIZE;

    /** A timer that is late by up to this time costs no permit. */
    private static final long BURST_MILLIS = 20;

    private static final double ROUND_TRIP_GAIN = 1.0 / 8;

    /** A longer sample measures a pause or a suspend, and would hold back every attempt that could correct it. */
    private static final long MAX_SAMPLE_MILLIS = 5000;

    /** 0 until the first response. */
    private double roundTripMillis;

    /** The attempts that the rate has not yet covered at {@link #updatedAtMillis}. */
    private double excessCount;

    private long updatedAtMillis;

    void recordRoundTrip(long sampleMillis) {
        if (sampleMillis > MAX_SAMPLE_MILLIS) {
            return;
        }
        roundTripMillis += (roundTripMillis == 0 ? 1 : ROUND_TRIP_GAIN) * ((double) sampleMillis - roundTripMillis);
    }

    void recordAttempt(double windowSize, long nowMillis) {
        double intervalMillis = getIntervalMillis(windowSize);
        excessCount = intervalMillis == 0
                ? 0
                : Math.max(0, excessCount - (double) (nowMillis - updatedAtMillis) / intervalMillis) + 1;
        updatedAtMillis = nowMillis;
    }

    /** Returns the earliest time of the next permit, which may be in the past. */
    long getPermitMillis(double windowSize) {
        return updatedAtMillis
                + (long) Math.ceil((excessCount - BURST_PERMIT_COUNT) * getIntervalMillis(windowSize))
                - BURST_MILLIS;
    }

    private double getIntervalMillis(double windowSize) {
        return roundTripMillis / (RATE_FACTOR * windowSize);
    }
}
