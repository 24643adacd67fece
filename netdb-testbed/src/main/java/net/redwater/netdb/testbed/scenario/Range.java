package net.redwater.netdb.testbed.scenario;

import java.util.random.RandomGenerator;

/** Inclusive bounds, written {@code [min, max]}. */
public record Range(double min, double max) {
    /** Stands for an absent key. */
    public static final Range NONE = new Range(0, 0);

    /** Returns a value whose logarithm is uniformly distributed, or 0 for {@link #NONE}. */
    public double sampleLogUniform(RandomGenerator random) {
        return min == max ? min : min * StrictMath.pow(max / min, random.nextDouble());
    }
}
