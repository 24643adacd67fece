package net.redwater.netdb.core.exchange;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Session secrets by the peer's public key. A floodfill holds one for each tunnel that has asked it recently, so the
 * entries are packed into one array, at 40 bytes each. It is set-associative, evicts the least recently used entry of a
 * set, and grows on demand. An eviction costs a key agreement and has no other effect.
 */
final class SecretCache {
    private static final int WAY_COUNT = 8;
    private static final int ENTRY_LONGS = 1 + CryptoSuite.KEY_BYTES / Long.BYTES;
    private static final int SET_LONGS = WAY_COUNT * ENTRY_LONGS;
    private static final long EMPTY_TAG = 0;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final CryptoSuite crypto;
    private final byte[] salt;
    private final int maxEntryCount;

    /** Each entry is a tag and a secret. Within a set, the most recently used comes first. */
    private long[] entries = new long[SET_LONGS];

    private int entryCount;

    /** Since the last growth. Keys that are used in turn can overflow one set while most others have room. */
    private long evictionCount;

    /** {@code maxEntryCount} is a power of two. */
    SecretCache(Environment environment, int maxEntryCount) {
        crypto = environment.crypto();
        salt = environment.generateRandomBytes(2 * Long.BYTES);
        this.maxEntryCount = maxEntryCount;
    }

    /** Returns the name of {@code publicKey} in this cache. It is salted, so that no peer can choose a key that collides. */
    long computeTag(byte[] publicKey) {
        return (long) LONGS.get(crypto.hash(salt, publicKey), 0) | Long.MIN_VALUE;
    }

    byte @Nullable [] findSecret(long tag) {
        int setOffset = getSetOffset(tag);
        for (int offset = setOffset; offset < setOffset + SET_LONGS; offset += ENTRY_LONGS) {
            if (entries[offset] == tag) {
                byte[] secret = new byte[CryptoSuite.KEY_BYTES];
                for (int index = 1; index < ENTRY_LONGS; index++) {
                    LONGS.set(secret, (index - 1) * Long.BYTES, entries[offset + index]);
                }
                replaceEntry(setOffset, offset, tag, secret);
                return secret;
            }
        }
        return null;
    }

    /** Adds a secret that {@link #findSecret} has not found. */
    void addSecret(long tag, byte[] secret) {
        int capacity = entries.length / ENTRY_LONGS;
        if ((4 * entryCount >= 3 * capacity || evictionCount > capacity) && capacity < maxEntryCount) {
            doubleCapacity();
            evictionCount = 0;
        }
        int setOffset = getSetOffset(tag);
        int lastOffset = setOffset + SET_LONGS - ENTRY_LONGS;
        if (entries[lastOffset] == EMPTY_TAG) {
            entryCount++;
        } else {
            evictionCount++;
        }
        replaceEntry(setOffset, lastOffset, tag, secret);
    }

    /** Removes the entry at {@code offset}, and inserts the given one at the front of its set. */
    private void replaceEntry(int setOffset, int offset, long tag, byte[] secret) {
        System.arraycopy(entries, setOffset, entries, setOffset + ENTRY_LONGS, offset - setOffset);
        entries[setOffset] = tag;
        for (int index = 1; index < ENTRY_LONGS; index++) {
            entries[setOffset + index] = (long) LONGS.get(secret, (index - 1) * Long.BYTES);
        }
    }

    /** Splits each set in two, so that no entry is lost and their order is kept. */
    private void doubleCapacity() {
        long[] oldEntries = entries;
        entries = new long[2 * oldEntries.length];
        for (int oldOffset = 0; oldOffset < oldEntries.length; oldOffset += ENTRY_LONGS) {
            if (oldEntries[oldOffset] != EMPTY_TAG) {
                int offset = getSetOffset(oldEntries[oldOffset]);
                while (entries[offset] != EMPTY_TAG) {
                    offset += ENTRY_LONGS;
                }
                System.arraycopy(oldEntries, oldOffset, entries, offset, ENTRY_LONGS);
            }
        }
    }

    private int getSetOffset(long tag) {
        return ((int) tag & (entries.length / SET_LONGS - 1)) * SET_LONGS;
    }
}
