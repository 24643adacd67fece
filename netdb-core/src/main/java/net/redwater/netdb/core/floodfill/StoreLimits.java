package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;

/**
 * How much a floodfill holds (R9). journal/store-capacity.md has the measurements behind the constants.
 *
 * @param maxRecordCount the number of keys from which new ones are refused
 * @param maxBytes the heap that records, claims and their indexes never exceed
 */
public record StoreLimits(int maxRecordCount, long maxBytes) {
    /** The heap that the launcher gives a router. */
    public static final long DEFAULT_HEAP_BYTES = 256L << 20;

    /** A held key's record may grow to this size without paying for space. */
    static final int FREE_RECORD_BYTES = 1024;

    /** The parsed header, the stamp and the index entries of one record or claim. */
    private static final int ENTRY_OVERHEAD_BYTES = 600;

    /** Keys are limited as if each took this much, so that the free growth of small records cannot fill the store. */
    private static final int MIN_BYTES_PER_KEY = 2048;

    /** The rest of {@link #maxBytes} is kept for the renewals of held keys. */
    private static final double NEW_KEY_FRACTION = 0.965;

    private static final long BASE_HEAP_BYTES = 16L << 20;
    private static final double HEAP_FRACTION = 0.7;

    /** Leaves the largest retirements about 30% of {@link #maxBytes}, in addition to it. */
    private static final int BYTES_PER_RETIREMENT = 17_000;

    /** Returns the limits of a router whose process may use {@code heapBytes}. */
    public static StoreLimits ofHeap(int maxRecordCount, long heapBytes) {
        return new StoreLimits(
                maxRecordCount, (long) (HEAP_FRACTION * Math.max(heapBytes - BASE_HEAP_BYTES, BASE_HEAP_BYTES / 4)));
    }

    /** The inverse of {@link #ofHeap}. */
    static long computeMinHeapBytes(long maxBytes) {
        return BASE_HEAP_BYTES + (long) Math.ceil(maxBytes / HEAP_FRACTION);
    }

    /** A term and a delegation are held twice: encoded and parsed. */
    static int estimateHeapBytes(SignedRecord record) {
        return ENTRY_OVERHEAD_BYTES
                + record.getBytes().length
                + 2 * (record.getHeader().getByteCount() - RecordHeader.BYTES);
    }

    /** Returns 1 or more if no new key fits. */
    double computeOccupancy(int keyCount, long usedBytes) {
        return Math.max(
                (double) keyCount / maxRecordCount,
                computeByteOccupancy(Math.max(usedBytes, (long) keyCount * MIN_BYTES_PER_KEY)));
    }

    double computeByteOccupancy(long usedBytes) {
        return usedBytes / (NEW_KEY_FRACTION * maxBytes);
    }

    long getMaxEntryCount() {
        return maxBytes / ENTRY_OVERHEAD_BYTES;
    }

    int getMaxRetirementCount() {
        return (int) Math.min(RetirementStore.MAX_ENTRY_COUNT, maxBytes / BYTES_PER_RETIREMENT);
    }
}
