package net.redwater.netdb.core.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * The positions that have had each endpoint and encryption key in a table or in one derived from it. These tables share the index, and
 * check each position against their own entry. Thread-safe.
 */
final class ContactIndex {
    private final Map<Object, long[]> positionsByField = new ConcurrentHashMap<>();
    private final AtomicInteger entryCount = new AtomicInteger();

    /** The first table's members, which are indexed on first use, because only floodfills need that. */
    private volatile List<Floodfill> unindexedFloodfills;

    ContactIndex(List<Floodfill> floodfills) {
        unindexedFloodfills = floodfills;
        entryCount.set(floodfills.size());
    }

    /** Returns whether so much of the index is obsolete for a table of {@code tableSize} that a new one should replace it. */
    boolean isMostlyObsolete(int tableSize) {
        return entryCount.get() > 2L * tableSize;
    }

    void addFloodfills(Collection<Floodfill> floodfills) {
        entryCount.addAndGet(indexFloodfills(floodfills));
    }

    /** Returns how many of {@code floodfills} were new. */
    private int indexFloodfills(Collection<Floodfill> floodfills) {
        int newCount = 0;
        for (Floodfill floodfill : floodfills) {
            boolean isEndpointNew = addPosition(floodfill.contact().endpoint(), floodfill.getPosition());
            boolean isKeyNew =
                    addPosition(ByteBuffer.wrap(floodfill.contact().encryptionKey()), floodfill.getPosition());
            newCount += isEndpointNew || isKeyNew ? 1 : 0;
        }
        return newCount;
    }

    boolean hasEndpoint(Endpoint endpoint, LongPredicate isCurrent) {
        return hasField(endpoint, isCurrent);
    }

    boolean hasEncryptionKey(byte[] encryptionKey, LongPredicate isCurrent) {
        return hasField(ByteBuffer.wrap(encryptionKey), isCurrent);
    }

    private boolean hasField(Object field, LongPredicate isCurrent) {
        if (!unindexedFloodfills.isEmpty()) {
            indexFloodfills(unindexedFloodfills);
            unindexedFloodfills = List.of();
        }
        long[] positions = positionsByField.get(field);
        if (positions != null) {
            for (long position : positions) {
                if (isCurrent.test(position)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether {@code position} is new for {@code field}. */
    private boolean addPosition(Object field, long position) {
        long[] previous = positionsByField.get(field);
        if (previous != null && Arrays.stream(previous).anyMatch(known -> known == position)) {
            return false;
        }
        positionsByField.merge(
                field,
                new long[] {position},
                (positions, added) -> LongStream.concat(Arrays.stream(positions), Arrays.stream(added))
                        .toArray());
        return true;
    }
}
