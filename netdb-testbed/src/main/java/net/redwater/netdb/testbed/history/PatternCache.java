package net.redwater.netdb.testbed.history;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of 8-byte patterns, all of which are searched for in one pass over a datagram. The patterns
 * are parts of keys and ciphertexts, so their low bits serve as the hash and a match is no coincidence.
 */
final class PatternCache {
    private static final int SLOT_COUNT = 32;

    private long @Nullable [] patterns;

    /** Remembers the 8 bytes at {@code offset}, possibly in place of an older pattern. */
    void addPattern(byte[] bytes, int offset) {
        if (patterns == null) {
            patterns = new long[SLOT_COUNT];
        }
        long pattern = ByteBuffer.wrap(bytes).getLong(offset);
        patterns[getSlot(pattern)] = pattern;
    }

    boolean isFoundIn(byte[] bytes) {
        long[] slots = patterns;
        if (slots == null) {
            return false;
        }
        long window = 0;
        for (byte value : bytes) {
            window = (window << 8) | (value & 0xff);
            if (slots[getSlot(window)] == window && window != 0) {
                return true;
            }
        }
        return false;
    }

    private static int getSlot(long pattern) {
        return (int) pattern & (SLOT_COUNT - 1);
    }
}
