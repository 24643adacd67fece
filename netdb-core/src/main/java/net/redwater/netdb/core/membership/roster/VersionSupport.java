package net.redwater.netdb.core.membership.roster;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import net.redwater.netdb.core.wire.VersionRange;

/**
 * What the version ranges of a set of floodfills imply. It has no memory, so it also falls when they are downgraded. See
 * journal/protocol-versions.md.
 *
 * @param activeVersion the highest version that three quarters have reached. Liars that are at most a quarter can neither hold it back,
 *     nor raise it before half of all have reached it
 * @param requiredVersion the highest version below which more than half speak none
 */
public record VersionSupport(int activeVersion, int requiredVersion) {
    public static VersionSupport compute(List<VersionRange> ranges) {
        return compute(ranges.stream().collect(Collectors.toMap(range -> range, range -> 1, Integer::sum)));
    }

    static VersionSupport compute(Map<VersionRange, Integer> countsByRange) {
        int count = countsByRange.values().stream().mapToInt(Integer::intValue).sum();
        return count == 0
                ? new VersionSupport(VersionRange.INITIAL.max(), VersionRange.INITIAL.min())
                : new VersionSupport(
                        findVersion(countsByRange, VersionRange::max, count / 4),
                        findVersion(countsByRange, VersionRange::min, (count - 1) / 2));
    }

    /** Returns the version at {@code index} among all floodfills' in increasing order. */
    private static int findVersion(
            Map<VersionRange, Integer> countsByRange, ToIntFunction<VersionRange> toVersion, int index) {
        Iterator<VersionRange> ranges = countsByRange.keySet().stream()
                .sorted(Comparator.comparingInt(toVersion))
                .iterator();
        for (int count = 0; ; ) {
            VersionRange range = ranges.next();
            count += countsByRange.getOrDefault(range, 0);
            if (count > index) {
                return toVersion.applyAsInt(range);
            }
        }
    }
}
