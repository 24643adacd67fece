package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routing keys of all signed records, by position and by the floodfills that may have to hold them. */
final class PlacementIndex {
    /** One key in one epoch. */
    record Entry(KeyHistory key, Neighborhood neighborhood) {}

    private static final int MAX_MISSES_WITHOUT_HIT = 100;

    private final Map<Long, Entry> entriesByPosition = new HashMap<>();
    private final Map<Integer, List<Entry>> entriesByRouterIndex = new HashMap<>();

    private long hitCount;
    private long missCount;

    PlacementIndex(GroundTruth truth) {
        for (KeyHistory key : truth.getPublishedKeys()) {
            key.streamPublishes()
                    .flatMap(publish -> key.getNeighborhoods(publish).stream())
                    .forEach(neighborhood -> addEntry(new Entry(key, neighborhood)));
        }
    }

    @Nullable
    Entry findEntry(long position) {
        Entry entry = entriesByPosition.get(position);
        if (entry == null) {
            missCount++;
        } else {
            hitCount++;
        }
        return entry;
    }

    /** Throws if the routers evidently use other routing keys than the checker, which would void the checks. */
    void requireMatchingPositions() {
        if (hitCount == 0 && missCount > MAX_MISSES_WITHOUT_HIT && !entriesByPosition.isEmpty()) {
            throw new IllegalArgumentException(
                    "none of " + missCount
                            + " acknowledged routing keys belongs to a saved record; expected a history of this scenario and seed, with SHA-256 as its hash");
        }
    }

    /** Returns the entries for which the router is among the 8 closest at some time. */
    List<Entry> getEntries(int routerIndex) {
        return entriesByRouterIndex.getOrDefault(routerIndex, List.of());
    }

    private void addEntry(Entry entry) {
        if (entriesByPosition.putIfAbsent(entry.neighborhood().position(), entry) == null) {
            for (RouterTimeline candidate : entry.neighborhood().candidates()) {
                entriesByRouterIndex
                        .computeIfAbsent(candidate.index(), unused -> new ArrayList<>())
                        .add(entry);
            }
        }
    }
}
