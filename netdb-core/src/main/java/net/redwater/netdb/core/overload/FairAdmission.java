package net.redwater.netdb.core.overload;

import java.util.random.RandomGenerator;

/**
 * Chooses which requests a congested share serves. A request's score is the logarithm of the product of its key's and
 * its source's fractions of recent traffic and its rank. A proportional-integral controller moves the highest admitted
 * score so that the share's pressure stays at {@link #TARGET_PRESSURE}. The heaviest users are thus refused first, and
 * the pressure that remains up to 1 absorbs the bursts of light ones.
 */
final class FairAdmission {
    static final double TARGET_PRESSURE = 0.5;

    private static final double PROPORTIONAL_GAIN = 2;
    private static final double INTEGRAL_GAIN_PER_MILLI = 0.01;
    private static final long MAX_INTEGRATION_STEP_MILLIS = 200;

    /** Subtracted for each request that finds the share full, so that a larger surge is controlled sooner. */
    private static final double OVERFLOW_STEP = 0.05;

    private static final double MAX_CUTOFF = 1;
    private static final double MIN_CUTOFF = -32;

    /** Origins can choose their rank, so it outweighs at most a factor of 16 in usage. */
    private static final double MIN_RANK = 1.0 / 16;

    private static final double MIN_USAGE_BYTES = 256;
    private static final long DECAY_INTERVAL_MILLIS = 250;
    private static final double HALF_LIFE_MILLIS = 1000;

    private final UsageSketch keyUsage;
    private final UsageSketch sourceUsage;
    private double totalBytes;
    private double cutoff = MAX_CUTOFF;
    private long adjustedAtMillis;
    private long decayedAtMillis;

    FairAdmission(RandomGenerator random, long nowMillis) {
        keyUsage = new UsageSketch(random.nextLong());
        sourceUsage = new UsageSketch(random.nextLong());
        adjustedAtMillis = nowMillis;
        decayedAtMillis = nowMillis;
    }

    boolean admitRequest(long key, long sourceId, double rank, double pressure, long nowMillis) {
        double error = Math.min(pressure, 1) - TARGET_PRESSURE;
        double elapsedMillis = (double) Math.min(nowMillis - adjustedAtMillis, MAX_INTEGRATION_STEP_MILLIS);
        adjustedAtMillis = nowMillis;
        cutoff = Math.max(MIN_CUTOFF, Math.min(MAX_CUTOFF, cutoff - INTEGRAL_GAIN_PER_MILLI * error * elapsedMillis));
        double product = getKeyFraction(key) * toFraction(sourceUsage.estimateBytes(sourceId)) * (MIN_RANK + rank);
        if (Math.log(product) / Math.log(2) > cutoff - PROPORTIONAL_GAIN * error) {
            return false;
        }
        if (pressure >= 1) {
            cutoff -= OVERFLOW_STEP;
            return false;
        }
        return true;
    }

    void recordUsage(long key, long sourceId, double byteCount, long nowMillis) {
        if (nowMillis - decayedAtMillis >= DECAY_INTERVAL_MILLIS) {
            float factor = (float) Math.pow(0.5, (double) (nowMillis - decayedAtMillis) / HALF_LIFE_MILLIS);
            decayedAtMillis = nowMillis;
            keyUsage.scaleCounts(factor);
            sourceUsage.scaleCounts(factor);
            totalBytes *= factor;
        }
        keyUsage.addBytes(key, byteCount);
        sourceUsage.addBytes(sourceId, byteCount);
        totalBytes += byteCount;
    }

    double getKeyBytes(long key) {
        return keyUsage.estimateBytes(key);
    }

    double getKeyFraction(long key) {
        return toFraction(getKeyBytes(key));
    }

    private double toFraction(double byteCount) {
        return (byteCount + MIN_USAGE_BYTES) / (totalBytes + MIN_USAGE_BYTES);
    }
}
