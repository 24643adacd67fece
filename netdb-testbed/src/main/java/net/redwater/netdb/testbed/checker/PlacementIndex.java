package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routing keys of all saved records, by position and by the floodfills that may have to hold them. */
final class PlacementIndex {
    /** One key in one epoch. */
    record Entry(KeyHistory key, Neighborhood neighborhood) {}

    private final Map<Long, Entry> entriesByPosition = new HashMap<>();
    private final Map<Integer, List<Entry>> entriesByRouterIndex = new HashMap<>();

    PlacementIndex(GroundTruth truth) {
        for (KeyHistory key : truth.getPublishedKeys()) {
            key.streamSaves()
                    .flatMap(save -> key.getNeighborhoods(save).stream())
                    .forEach(neighborhood -> addEntry(new Entry(key, neighborhood)));
        }
    }

    @Nullable
    Entry findEntry(long position) {
        return entriesByPosition.get(position);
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
