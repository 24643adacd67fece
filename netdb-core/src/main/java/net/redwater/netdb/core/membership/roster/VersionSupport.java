package net.redwater.netdb.core.membership.roster;

import java.util.List;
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
        if (ranges.isEmpty()) {
            return new VersionSupport(VersionRange.INITIAL.max(), VersionRange.INITIAL.min());
        }
        int[] maxVersions = ranges.stream().mapToInt(VersionRange::max).sorted().toArray();
        int[] minVersions = ranges.stream().mapToInt(VersionRange::min).sorted().toArray();
        return new VersionSupport(maxVersions[ranges.size() / 4], minVersions[(ranges.size() - 1) / 2]);
    }
}
