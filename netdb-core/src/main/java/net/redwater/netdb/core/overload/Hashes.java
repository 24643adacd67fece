package net.redwater.netdb.core.overload;

/** Non-cryptographic hashing for the tables of this package. */
final class Hashes {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    private Hashes() {}

    /** Returns a value of which every bit depends on every bit of {@code value}. */
    static long mixBits(long value) {
        long hash = (value ^ (value >>> 32)) * MULTIPLIER;
        hash = (hash ^ (hash >>> 29)) * MULTIPLIER;
        return hash ^ (hash >>> 32);
    }
}
