package net.redwater.netdb.core.overload;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which requests a congested share serves. A request's score grows with its rank and with the excess of its
 * key and its source over a fair usage. A proportional-integral controller moves the highest admitted score so that the
 * share's pressure stays at {@link #TARGET_PRESSURE}. The heaviest users are thus refused first, the rank alone decides
 * among light ones, and the pressure that remains up to 1 absorbs their bursts. It tracks usage only under congestion.
 */
final class FairAdmission {
    /** Below this pressure everything is admitted. */
    static final double CONGESTED_PRESSURE = 0.125;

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

    private static final long TRACKING_TIMEOUT_MILLIS = 2000;

    private final RandomGenerator random;
    private @Nullable Usage usage;
    private double cutoff;
    private long congestedAtMillis;
    private long adjustedAtMillis;
    private long decayedAtMillis;

    private record Usage(UsageSketch byKey, UsageSketch bySource) {}

    FairAdmission(RandomGenerator random) {
        this.random = random;
    }

    /** Starts or ends the tracking of usage. */
    void recordPressure(double pressure, long nowMillis) {
        if (pressure >= CONGESTED_PRESSURE) {
            congestedAtMillis = nowMillis;
            if (usage == null) {
                usage = new Usage(new UsageSketch(random.nextLong()), new UsageSketch(random.nextLong()));
                cutoff = MAX_CUTOFF;
                adjustedAtMillis = nowMillis;
                decayedAtMillis = nowMillis;
            }
        } else if (nowMillis - congestedAtMillis > TRACKING_TIMEOUT_MILLIS) {
            usage = null;
        }
    }

    boolean admitRequest(long key, long sourceId, double rank, double pressure, long nowMillis) {
        recordPressure(pressure, nowMillis);
        if (usage == null) {
            return true;
        }
        double error = Math.min(pressure, 1) - TARGET_PRESSURE;
        double elapsedMillis = (double) Math.min(nowMillis - adjustedAtMillis, MAX_INTEGRATION_STEP_MILLIS);
        adjustedAtMillis = nowMillis;
        cutoff = Math.max(MIN_CUTOFF, Math.min(MAX_CUTOFF, cutoff - INTEGRAL_GAIN_PER_MILLI * error * elapsedMillis));
        double excess = usage.byKey().estimateExcess(key) * usage.bySource().estimateExcess(sourceId);
        double score = Math.log(excess * excess * (MIN_RANK + rank)) / Math.log(2);
        if (Math.min(score, MAX_CUTOFF) > cutoff - PROPORTIONAL_GAIN * error) {
            return pressure < CONGESTED_PRESSURE;
        }
        if (pressure >= SURGE_PRESSURE) {
            cutoff -= SURGE_STEP;
        }
        return pressure < (excess > 1 ? 1 : MAX_PRESSURE);
    }

    void recordUsage(long key, long sourceId, double byteCount, long nowMillis) {
        if (usage == null) {
            return;
        }
        if (nowMillis - decayedAtMillis >= DECAY_INTERVAL_MILLIS) {
            float factor = (float) Math.pow(0.5, (double) (nowMillis - decayedAtMillis) / HALF_LIFE_MILLIS);
            decayedAtMillis = nowMillis;
            usage.byKey().scaleCounts(factor);
            usage.bySource().scaleCounts(factor);
        }
        usage.byKey().addBytes(key, byteCount);
        usage.bySource().addBytes(sourceId, byteCount);
    }

    double getKeyBytes(long key) {
        return usage == null ? 0 : usage.byKey().estimateBytes(key);
    }

    double getKeyFraction(long key) {
        return usage == null ? 0 : usage.byKey().estimateFraction(key);
    }
}
