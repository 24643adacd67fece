package net.redwater.netdb.core.floodfill;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import net.redwater.netdb.core.floodfill.RecordStore.Entry;
import org.jspecify.annotations.Nullable;

/** A store's entries in the order of their commits. Every reconciliation scans its end, which costs one cache miss per entry in an array. */
final class CommitLog {
    private static final int MIN_CAPACITY = 16;

    /** A removed entry leaves null until the next compaction. */
    private @Nullable Entry[] entries = new Entry[MIN_CAPACITY];

    private long[] sequences = new long[MIN_CAPACITY];

    /** For each index, the latest publish time up to it. */
    private long[] maxPublishTimes = new long[MIN_CAPACITY];

    private int length;
    private int entryCount;

    int getEntryCount() {
        return entryCount;
    }

    /** {@code entry} must have a higher sequence than all others. */
    void addEntry(Entry entry) {
        if (length == entries.length) {
            compactEntries();
        }
        assert length == 0 || sequences[length - 1] < entry.sequence();
        entries[length] = entry;
        sequences[length] = entry.sequence();
        maxPublishTimes[length] =
                Math.max(entry.publishTimeMillis(), length == 0 ? Long.MIN_VALUE : maxPublishTimes[length - 1]);
        length++;
        entryCount++;
    }

    void removeEntry(Entry entry) {
        int index = findFirstIndex(sequences, entry.sequence());
        assert entry.equals(entries[index]);
        entries[index] = null;
        entryCount--;
    }

    /** The log must not change during the iteration. */
    Iterable<Entry> getEntriesAfter(long sequence) {
        return () -> new EntryIterator(sequence == Long.MAX_VALUE ? length : findFirstIndex(sequences, sequence + 1));
    }

    /** Returns all entries that were published at {@code wallTimeMillis} or later, and the earlier ones that were committed after any of them. */
    Iterable<Entry> getRecentEntries(long wallTimeMillis) {
        return () -> new EntryIterator(findFirstIndex(maxPublishTimes, wallTimeMillis));
    }

    /** Returns the first index at which {@code sortedValues} has at least {@code minValue}, or {@link #length}. */
    private int findFirstIndex(long[] sortedValues, long minValue) {
        int low = 0;
        int high = length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortedValues[middle] < minValue) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void compactEntries() {
        @Nullable Entry[] previousEntries = entries;
        int capacity = Math.max(MIN_CAPACITY, entryCount + entryCount / 2);
        entries = new Entry[capacity];
        sequences = new long[capacity];
        maxPublishTimes = new long[capacity];
        length = 0;
        entryCount = 0;
        Arrays.stream(previousEntries).filter(Objects::nonNull).forEach(this::addEntry);
    }

    private final class EntryIterator implements Iterator<Entry> {
        private int index;

        EntryIterator(int firstIndex) {
            index = firstIndex;
        }

        @Override
        public boolean hasNext() {
            while (index < length && entries[index] == null) {
                index++;
            }
            return index < length;
        }

        @Override
        public Entry next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return Objects.requireNonNull(entries[index++]);
        }
    }
}
