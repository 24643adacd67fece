package net.redwater.netdb.core.tunnel.relay;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import net.redwater.netdb.core.tunnel.onion.HopInstruction;
import net.redwater.netdb.core.wire.ByteReader;

/**
 * Detects replayed build requests (R13), with which an observer could make a relay reveal a tunnel's next hop. Accepts
 * the current period and the two adjacent ones, and keeps a set of fingerprints for each.
 */
final class BuildReplayFilter {
    /** A full set is emptied: refusing builds instead would let anyone disable a relay for a whole period. */
    private static final int MAX_FINGERPRINTS_PER_PERIOD = 1 << 16;

    private final NavigableMap<Long, FingerprintSet> setsByPeriod = new TreeMap<>();

    /** A sorted array, at a tenth of the memory of a hash set of boxed values. */
    private static final class FingerprintSet {
        private long[] values = new long[8];
        private int size;

        boolean addFingerprint(long fingerprint) {
            int index = -Arrays.binarySearch(values, 0, size, fingerprint) - 1;
            if (index < 0) {
                return false;
            }
            if (size == MAX_FINGERPRINTS_PER_PERIOD) {
                size = 0;
                index = 0;
            } else if (size == values.length) {
                values = Arrays.copyOf(values, 2 * size);
            }
            System.arraycopy(values, index, values, index + 1, size - index);
            values[index] = fingerprint;
            size++;
            return true;
        }
    }

    /** Records {@code instruction}, and returns false if it was seen before or its period is not accepted. */
    boolean acceptInstruction(HopInstruction instruction, long currentPeriod) {
        setsByPeriod.keySet().removeIf(period -> Math.abs(period - currentPeriod) > 1);
        return Math.abs(instruction.period() - currentPeriod) <= 1
                && setsByPeriod
                        .computeIfAbsent(instruction.period(), unused -> new FingerprintSet())
                        .addFingerprint(new ByteReader(instruction.inboundSecret()).readLong());
    }
}
