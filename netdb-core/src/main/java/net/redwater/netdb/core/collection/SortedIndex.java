package net.redwater.netdb.core.collection;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list, sorted by a signed 64-bit key. It is stored in chunks, which a changed copy shares with its original: a change copies
 * the chunks that it affects, and 16 bytes for each of the others.
 */
public final class SortedIndex<T> extends AbstractList<T> implements RandomAccess {
    private static final int MIN_CHUNK_SIZE = 16;
    private static final int MAX_CHUNK_SIZE = 64;

    private static final class Chunk<T> {
        final long[] keys;
        final List<T> elements;

        Chunk(long[] keys, List<T> elements) {
            this.keys = keys;
            this.elements = elements;
        }
    }

    private final ToLongFunction<T> toKey;
    private final Comparator<T> order;
    private final List<Chunk<T>> chunks;
    private final long[] lastKeys;

    /** The index of each chunk's first element, followed by the size. */
    private final int[] startIndexes;

    private SortedIndex(
            ToLongFunction<T> toKey, Comparator<T> order, List<Chunk<T>> chunks, long[] lastKeys, int[] startIndexes) {
        this.toKey = toKey;
        this.order = order;
        this.chunks = chunks;
        this.lastKeys = lastKeys;
        this.startIndexes = startIndexes;
    }

    /** {@code toTieBreaker} orders the elements with equal keys. No two elements may have both values in common. */
    public static <T> SortedIndex<T> createEmpty(ToLongFunction<T> toKey, ToLongFunction<T> toTieBreaker) {
        Comparator<T> order = Comparator.comparingLong(toKey).thenComparingLong(toTieBreaker);
        return new SortedIndex<>(toKey, order, List.of(), new long[0], new int[1]);
    }

    /** Returns the key that sorts {@code value} as an unsigned number. The function is its own inverse. */
    public static long toUnsignedKey(long value) {
        return value ^ Long.MIN_VALUE;
    }

    @Override
    public int size() {
        return startIndexes[chunks.size()];
    }

    @Override
    public T get(int index) {
        int chunkIndex = findChunkIndex(index);
        return chunks.get(chunkIndex).elements.get(index - startIndexes[chunkIndex]);
    }

    public long getKey(int index) {
        int chunkIndex = findChunkIndex(index);
        return chunks.get(chunkIndex).keys[index - startIndexes[chunkIndex]];
    }

    /** Returns the first element with {@code key}. */
    public @Nullable T find(long key) {
        int chunkIndex = countBelow(lastKeys, key);
        if (chunkIndex == lastKeys.length) {
            return null;
        }
        Chunk<T> chunk = chunks.get(chunkIndex);
        int offset = countBelow(chunk.keys, key);
        return chunk.keys[offset] == key ? chunk.elements.get(offset) : null;
    }

    public int countKeysBelow(long key) {
        int chunkIndex = countBelow(lastKeys, key);
        return startIndexes[chunkIndex]
                + (chunkIndex == lastKeys.length ? 0 : countBelow(chunks.get(chunkIndex).keys, key));
    }

    public int countKeysUpTo(long key) {
        return key == Long.MAX_VALUE ? size() : countKeysBelow(key + 1);
    }

    public Comparator<T> getOrder() {
        return order;
    }

    @Override
    public Iterator<T> iterator() {
        return new Cursor();
    }

    /**
     * Returns this list without {@code removed}, which it must contain, and with {@code added}.
     *
     * @throws IllegalArgumentException if two elements of the result have the same key and tie-breaker
     */
    public SortedIndex<T> applyChanges(Collection<T> removed, Collection<T> added) {
        if (removed.isEmpty() && added.isEmpty()) {
            return this;
        }
        List<T> removals = removed.stream().sorted(order).toList();
        List<T> additions = added.stream().sorted(order).toList();
        Builder builder = new Builder(size() + additions.size());
        int removalIndex = 0;
        int additionIndex = 0;
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            if (builder.elements.isEmpty()
                    && !affectsChunk(removals, removalIndex, chunkIndex)
                    && !affectsChunk(additions, additionIndex, chunkIndex)) {
                builder.addChunk(
                        chunks.get(chunkIndex),
                        lastKeys[chunkIndex],
                        startIndexes[chunkIndex + 1] - startIndexes[chunkIndex]);
                continue;
            }
            Chunk<T> chunk = chunks.get(chunkIndex);
            for (int offset = 0; offset < chunk.keys.length; offset++) {
                while (compareTo(additions, additionIndex, chunk, offset) < 0) {
                    builder.addElement(additions.get(additionIndex++));
                }
                if (compareTo(removals, removalIndex, chunk, offset) == 0) {
                    removalIndex++;
                } else {
                    builder.addElement(chunk.keys[offset], chunk.elements.get(offset));
                }
            }
            if (builder.elements.size() >= MIN_CHUNK_SIZE && chunkIndex + 1 < chunks.size()) {
                builder.flushElements();
            }
        }
        additions.subList(additionIndex, additions.size()).forEach(builder::addElement);
        assert removalIndex == removals.size() : "removed element " + removals.get(removalIndex) + " is not listed";
        return builder.build();
    }

    /**
     * Passes each pair of differing elements to {@code listener}, in order: this list's and that of {@code target}, or null for the one
     * that lacks it. Shared chunks are skipped.
     */
    public void forEachDifference(SortedIndex<T> target, BiConsumer<@Nullable T, @Nullable T> listener) {
        Cursor own = new Cursor();
        Cursor other = target.new Cursor();
        while (own.hasNext() && other.hasNext()) {
            if (own.offset == 0 && other.offset == 0 && own.isInSameChunk(other)) {
                own.chunkIndex++;
                other.chunkIndex++;
                continue;
            }
            int comparison = own.compareTo(other);
            T previous = comparison <= 0 ? own.next() : null;
            T next = comparison >= 0 ? other.next() : null;
            if (!Objects.equals(previous, next)) {
                listener.accept(previous, next);
            }
        }
        own.forEachRemaining(element -> listener.accept(element, null));
        other.forEachRemaining(element -> listener.accept(null, element));
    }

    private boolean affectsChunk(List<T> changes, int changeIndex, int chunkIndex) {
        if (changeIndex == changes.size()) {
            return false;
        }
        if (chunkIndex + 1 == chunks.size()) {
            return true;
        }
        if (toKey.applyAsLong(changes.get(changeIndex)) > lastKeys[chunkIndex]) {
            return false;
        }
        Chunk<T> chunk = chunks.get(chunkIndex);
        return compareTo(changes, changeIndex, chunk, chunk.keys.length - 1) <= 0;
    }

    /** The end of {@code changes} sorts last. */
    private int compareTo(List<T> changes, int changeIndex, Chunk<T> chunk, int offset) {
        if (changeIndex == changes.size()) {
            return 1;
        }
        T change = changes.get(changeIndex);
        int comparison = Long.compare(toKey.applyAsLong(change), chunk.keys[offset]);
        return comparison != 0 ? comparison : order.compare(change, chunk.elements.get(offset));
    }

    private int findChunkIndex(int index) {
        int found = Arrays.binarySearch(startIndexes, Objects.checkIndex(index, size()));
        return found >= 0 ? found : -found - 2;
    }

    private static int countBelow(long[] keys, long key) {
        int low = 0;
        for (int length = keys.length; length > 0; length >>>= 1) {
            // The compiler makes this a conditional move; a branch on random keys is mispredicted half of the time.
            low += keys[low + (length >>> 1)] < key ? length - (length >>> 1) : 0;
        }
        return low;
    }

    private final class Cursor implements Iterator<T> {
        int chunkIndex;
        int offset;

        @Override
        public boolean hasNext() {
            return chunkIndex < chunks.size();
        }

        @Override
        public T next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            List<T> elements = getChunk().elements;
            T element = elements.get(offset++);
            if (offset == elements.size()) {
                chunkIndex++;
                offset = 0;
            }
            return element;
        }

        Chunk<T> getChunk() {
            return chunks.get(chunkIndex);
        }

        boolean isInSameChunk(Cursor other) {
            return getChunk().equals(other.getChunk());
        }

        int compareTo(Cursor other) {
            int comparison = Long.compare(getChunk().keys[offset], other.getChunk().keys[other.offset]);
            T element = getChunk().elements.get(offset);
            T otherElement = other.getChunk().elements.get(other.offset);
            return comparison != 0 || element.equals(otherElement) ? comparison : order.compare(element, otherElement);
        }
    }

    private final class Builder {
        final List<Chunk<T>> builtChunks = new ArrayList<>(chunks.size() + 1);
        final long[] builtLastKeys;
        final int[] builtStartIndexes;

        /** The elements that are in no chunk yet, and their keys. */
        final List<T> elements = new ArrayList<>();

        long[] keys = new long[2 * MAX_CHUNK_SIZE];

        Builder(int maxSize) {
            builtLastKeys = new long[maxSize / MIN_CHUNK_SIZE + 1];
            builtStartIndexes = new int[builtLastKeys.length + 1];
        }

        void addElement(T element) {
            addElement(toKey.applyAsLong(element), element);
        }

        void addElement(long key, T element) {
            int count = elements.size();
            if (count > 0 && keys[count - 1] == key && order.compare(elements.get(count - 1), element) == 0) {
                throw new IllegalArgumentException("key of " + element + " is repeated, expected unique keys");
            }
            if (count == keys.length) {
                keys = Arrays.copyOf(keys, 2 * count);
            }
            keys[count] = key;
            elements.add(element);
        }

        void flushElements() {
            int count = elements.size();
            int chunkCount = (count + MAX_CHUNK_SIZE - 1) / MAX_CHUNK_SIZE;
            for (long index = 0; index < chunkCount; index++) {
                int start = (int) (index * count / chunkCount);
                int end = (int) ((index + 1) * count / chunkCount);
                Chunk<T> chunk =
                        new Chunk<>(Arrays.copyOfRange(keys, start, end), List.copyOf(elements.subList(start, end)));
                addChunk(chunk, keys[end - 1], end - start);
            }
            elements.clear();
        }

        void addChunk(Chunk<T> chunk, long lastKey, int size) {
            int chunkIndex = builtChunks.size();
            builtLastKeys[chunkIndex] = lastKey;
            builtStartIndexes[chunkIndex + 1] = builtStartIndexes[chunkIndex] + size;
            builtChunks.add(chunk);
        }

        SortedIndex<T> build() {
            flushElements();
            return new SortedIndex<>(
                    toKey,
                    order,
                    builtChunks,
                    Arrays.copyOf(builtLastKeys, builtChunks.size()),
                    Arrays.copyOf(builtStartIndexes, builtChunks.size() + 1));
        }
    }
}
