package net.redwater.netdb.core.terms;

import net.redwater.netdb.core.record.Rank;

/** A set of 64-bit state hashes. Among 10 million states, two collide with a probability of 3 in a million. */
final class Fingerprints {
    private long[] slots = new long[1 << 10];
    private int size;

    static long combine(long... values) {
        long hash = 0;
        for (long value : values) {
            hash = (hash + value + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
            hash = (hash ^ hash >>> 29) * 0x94d049bb133111ebL;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    /** Returns whether {@code fingerprint} is new. */
    boolean add(long fingerprint) {
        if (2 * size > slots.length) {
            long[] previousSlots = slots;
            slots = new long[2 * previousSlots.length];
            for (long previous : previousSlots) {
                if (previous != 0) {
                    slots[findIndex(previous)] = previous;
                }
            }
        }
        long value = fingerprint == 0 ? 1 : fingerprint;
        int index = findIndex(value);
        if (slots[index] == value) {
            return false;
        }
        slots[index] = value;
        size++;
        return true;
    }

    int getSize() {
        return size;
    }

    private int findIndex(long value) {
        int index = (int) value & (slots.length - 1);
        while (slots[index] != 0 && slots[index] != value) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    static long computeFingerprint(Rank rank) {
        return combine(rank.generation(), rank.termNumber(), rank.nonce(), rank.sequence());
    }
}
