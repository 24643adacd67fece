package net.redwater.netdb.core.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The reproducible generator of simulations and tests, with independent named streams. It is not cryptographically
 * secure, and belongs to one thread.
 */
public final class SeededRandom implements RandomGenerator {
    /** The system property whose integer value changes every draw of every instance. The default is 0. */
    public static final String SALT_PROPERTY = "netdb.test.random_salt";

    private static volatile LongSupplier saltOffset = () -> 0;

    private final long seed;
    private final SplittableRandom generator;
    private final Map<String, SeededRandom> streams = new HashMap<>();

    private SeededRandom(long seed) {
        this.seed = seed;
        generator = new SplittableRandom(seed);
    }

    /** Creates a generator from {@code seed} and the value of {@link #SALT_PROPERTY}. */
    public static SeededRandom create(long seed) {
        return create(seed, readSalt());
    }

    /** Lets a test framework add to the property's value, so that it can repeat a test with other draws. */
    public static void setSaltOffset(LongSupplier offset) {
        saltOffset = offset;
    }

    public static long readSalt() {
        String salt = System.getProperty(SALT_PROPERTY, "0");
        try {
            return Long.parseLong(salt) + saltOffset.getAsLong();
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException(SALT_PROPERTY + "=" + salt + " must be an integer", exception);
        }
    }

    static SeededRandom create(long seed, long salt) {
        return new SeededRandom(deriveSeed(seed, salt));
    }

    /** Returns a well-distributed value that depends on all bits of {@code seed} and {@code index}. */
    public static long deriveSeed(long seed, long index) {
        return computeFirstValue(computeFirstValue(seed) + index);
    }

    /** Equals {@code new SplittableRandom(seed).nextLong()}, which is SplitMix64, without its allocations. */
    public static long computeFirstValue(long seed) {
        long value = seed + 0x9e3779b97f4a7c15L;
        value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
        return value ^ (value >>> 31);
    }

    /**
     * Returns the stream whose values depend only on this generator's seed and on {@code name}, a constant. A repeated
     * call returns the same instance, so that a restarted router does not repeat its keys and nonces.
     */
    public SeededRandom getStream(String name) {
        return streams.computeIfAbsent(
                name, unused -> new SeededRandom(name.chars().asLongStream().reduce(seed, SeededRandom::deriveSeed)));
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }
}
