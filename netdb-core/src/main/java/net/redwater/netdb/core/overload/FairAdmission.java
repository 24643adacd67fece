package net.redwater.netdb.core.overload;

import java.util.random.RandomGenerator;

/**
 * Chooses which requests a congested share serves. A request's score grows with its rank and with the excess of its
 * key and its source over a fair usage. A proportional-integral controller moves the highest admitted score so that the
 * share's pressure stays at {@link #TARGET_PRESSURE}. The heaviest users are thus refused first, the rank alone decides
 * among light ones, and the pressure that remains up to 1 absorbs their bursts.
 */
final class FairAdmission {
    static final double TARGET_PRESSURE = 0.5;

    /** Heavy users stop at a pressure of 1. Light ones go on to this, so that a heavy user's overshoot spares them. */
    static final double MAX_PRESSURE = 1.25;

    private static final double PROPORTIONAL_GAIN = 2;
    private static final double INTEGRAL_GAIN_PER_MILLI = 0.01;
    private static final long MAX_INTEGRATION_STEP_MILLIS = 200;

    /** From this pressure on each admitted request lowers the cutoff, so that a surge is controlled before it overflows. */
    private static final double SURGE_PRESSURE = 0.7;

    private static final double SURGE_STEP = 0.1;

    private static final double MAX_CUTOFF = 8;
    private static final double MIN_CUTOFF = -6;

    /** Origins can choose their rank, so it outweighs at most a factor of 6 in usage. */
    private static final double MIN_RANK = 1.0 / 32;

    private static final long DECAY_INTERVAL_MILLIS = 250;
    private static final double HALF_LIFE_MILLIS = 1000;

    private final UsageSketch keyUsage;
    private final UsageSketch sourceUsage;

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
        double excess = keyUsage.estimateExcess(key) * sourceUsage.estimateExcess(sourceId);
        double score = Math.log(excess * excess * (MIN_RANK + rank)) / Math.log(2);
        if (Math.min(score, MAX_CUTOFF) > cutoff - PROPORTIONAL_GAIN * error) {
            return false;
        }
        if (pressure >= SURGE_PRESSURE) {
            cutoff -= SURGE_STEP;
        }
        return pressure < (excess > 1 ? 1 : MAX_PRESSURE);
    }

    void recordUsage(long key, long sourceId, double byteCount, long nowMillis) {
        if (nowMillis - decayedAtMillis >= DECAY_INTERVAL_MILLIS) {
            float factor = (float) Math.pow(0.5, (double) (nowMillis - decayedAtMillis) / HALF_LIFE_MILLIS);
            decayedAtMillis = nowMillis;
            keyUsage.scaleCounts(factor);
            sourceUsage.scaleCounts(factor);
        }
        keyUsage.addBytes(key, byteCount);
        sourceUsage.addBytes(sourceId, byteCount);
    }

    double getKeyBytes(long key) {
        return keyUsage.estimateBytes(key);
    }

    double getKeyFraction(long key) {
        return keyUsage.estimateFraction(key);
    }
}
