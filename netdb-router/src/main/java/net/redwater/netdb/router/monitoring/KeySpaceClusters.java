package net.redwater.netdb.router.monitoring;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds floodfills and candidates that are closer together than chance allows. Honest positions are uniform, while
 * Sybil identities that were ground to surround one routing key share a long prefix.
 */
final class KeySpaceClusters {
    /** Fewer than a third of a replica group cannot affect a lookup. */
    private static final int MIN_MEMBER_COUNT = 3;

    /** The expected number of false clusters per prefix length, among uniform positions, is below this. */
    private static final double MAX_FALSE_POSITIVE_RATE = 1e-4;

    private static final int MAX_CLUSTER_COUNT = 32;

    /** The members whose positions share their first {@code prefixBits} bits with {@code position}. */
    record Cluster(long position, int prefixBits, int memberCount, int candidateCount) {
        boolean containsPosition(long otherPosition) {
            return Long.numberOfLeadingZeros(position ^ otherPosition) >= prefixBits;
        }
    }

    /** {@code score} is the negative logarithm of the probability that chance produces the clusters. */
    private record Selection(List<Cluster> clusters, double score) {}

    private final Set<Long> candidatePositions;
    private final int totalCount;

    private KeySpaceClusters(Set<Long> candidatePositions, int totalCount) {
        this.candidatePositions = candidatePositions;
        this.totalCount = totalCount;
    }

    /** Returns disjoint clusters, largest first. */
    static List<Cluster> findClusters(List<Long> floodfillPositions, List<Long> candidatePositions) {
        List<Long> positions = Stream.concat(floodfillPositions.stream(), candidatePositions.stream())
                .distinct()
                .sorted(Long::compareUnsigned)
                .toList();
        return new KeySpaceClusters(new HashSet<>(candidatePositions), positions.size())
                .selectClusters(positions).clusters().stream()
                        .sorted(Comparator.comparingInt(Cluster::memberCount).reversed())
                        .limit(MAX_CLUSTER_COUNT)
                        .toList();
    }

    /** Walks the binary trie of sorted positions, keeping a subtree whole if that is less likely than its parts. */
    private Selection selectClusters(List<Long> positions) {
        if (positions.size() < MIN_MEMBER_COUNT) {
            return new Selection(List.of(), 0);
        }
        int prefixBits = Long.numberOfLeadingZeros(positions.get(0) ^ positions.get(positions.size() - 1));
        int splitIndex = (int) positions.stream()
                .filter(position -> (position << prefixBits) >= 0)
                .count();
        Selection left = selectClusters(positions.subList(0, splitIndex));
        Selection right = selectClusters(positions.subList(splitIndex, positions.size()));
        double score = computeScore(positions.size(), prefixBits);
        if (score > Math.max(-Math.log(MAX_FALSE_POSITIVE_RATE), left.score() + right.score())) {
            int candidateCount = (int)
                    positions.stream().filter(candidatePositions::contains).count();
            return new Selection(
                    List.of(new Cluster(positions.get(0), prefixBits, positions.size(), candidateCount)), score);
        }
        return new Selection(
                Stream.concat(left.clusters().stream(), right.clusters().stream())
                        .toList(),
                left.score() + right.score());
    }

    /** Uses the union bound: C(n, k) subsets, each of which shares b bits with probability 2^(-b(k - 1)). */
    private double computeScore(int memberCount, int prefixBits) {
        double score = prefixBits * (memberCount - 1.0) * Math.log(2);
        for (int index = 0; index < memberCount; index++) {
            score -= Math.log((totalCount - index) / (index + 1.0));
        }
        return score;
    }
}
