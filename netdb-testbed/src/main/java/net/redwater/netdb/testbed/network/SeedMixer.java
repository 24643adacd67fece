package net.redwater.netdb.testbed.network;

import net.redwater.netdb.core.runtime.SeededRandom;

/** Derives independent pseudo-random values from a seed without generator state, so call order does not matter. */
public final class SeedMixer {
    private SeedMixer() {}

    /** Returns a well-distributed value that depends on all bits of {@code seed} and {@code index}. */
    public static long deriveSeed(long seed, long index) {
        return SeededRandom.deriveSeed(seed, index);
    }
}
