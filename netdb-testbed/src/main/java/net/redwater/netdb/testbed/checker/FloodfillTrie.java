package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A binary trie over the positions of all routers that are ever established floodfills. */
final class FloodfillTrie {
    private final long bitMask;
    private final List<RouterTimeline> leaves;
    private final List<FloodfillTrie> children;

    FloodfillTrie(List<RouterTimeline> routers) {
        this(routers.stream().filter(RouterTimeline::isFloodfill).toList(), Long.MIN_VALUE);
    }

    private FloodfillTrie(List<RouterTimeline> floodfills, long bitMask) {
        this.bitMask = bitMask;
        if (floodfills.size() <= 1 || bitMask == 0) {
            leaves = floodfills;
            children = List.of();
        } else {
            Map<Boolean, List<RouterTimeline>> byBit = floodfills.stream()
                    .collect(Collectors.partitioningBy(floodfill -> (floodfill.position() & bitMask) != 0));
            leaves = List.of();
            children = List.of(
                    new FloodfillTrie(byBit.getOrDefault(false, List.of()), bitMask >>> 1),
                    new FloodfillTrie(byBit.getOrDefault(true, List.of()), bitMask >>> 1));
        }
    }

    Neighborhood findNeighborhood(long position) {
        List<RouterTimeline> candidates = new ArrayList<>();
        collectCandidates(position, Neighborhood.GROUP_SIZE, candidates);
        return new Neighborhood(position, List.copyOf(candidates));
    }

    /**
     * Appends floodfills by XOR distance until {@code neededCount} of them are listed throughout the run, beyond which
     * none can be among the closest. Returns how many are still needed.
     */
    private int collectCandidates(long position, int neededCount, List<RouterTimeline> candidates) {
        int remainingCount = neededCount;
        for (RouterTimeline floodfill : leaves) {
            candidates.add(floodfill);
            remainingCount -= floodfill.isAlwaysListed() ? 1 : 0;
        }
        int matchingBit = (position & bitMask) == 0 ? 0 : 1;
        for (int distance = 0; distance < children.size() && remainingCount > 0; distance++) {
            remainingCount =
                    children.get(matchingBit ^ distance).collectCandidates(position, remainingCount, candidates);
        }
        return remainingCount;
    }
}
