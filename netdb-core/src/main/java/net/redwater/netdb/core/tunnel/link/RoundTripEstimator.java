package net.redwater.netdb.core.tunnel.link;

/** An exponentially weighted mean and mean deviation of round-trip times, with the gains that TCP uses. */
public final class RoundTripEstimator {
    private static final int MIN_MARGIN_MILLIS = 10;

    private float meanMillis;
    private float deviationMillis;
    private boolean sampled;

    /** {@code initialMillis} is the estimate until the first sample. */
    public RoundTripEstimator(long initialMillis) {
        meanMillis = (float) initialMillis;
    }

    public void addSample(long sampleMillis) {
        float errorMillis = (float) sampleMillis - meanMillis;
        if (sampled) {
            meanMillis += errorMillis / 8;
            deviationMillis += (Math.abs(errorMillis) - deviationMillis) / 4;
        } else {
            // TCP starts the deviation at half the sample. Most links carry too few cells for that to decay.
            sampled = true;
            meanMillis += errorMillis;
            deviationMillis = meanMillis / 16;
        }
    }

    public long getMeanMillis() {
        return Math.round(meanMillis);
    }

    /** Returns a time that few round trips exceed. */
    public long getUpperBoundMillis() {
        return Math.round(meanMillis + Math.max(MIN_MARGIN_MILLIS, 4 * deviationMillis));
    }
}
