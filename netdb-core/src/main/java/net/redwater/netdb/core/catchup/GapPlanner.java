package net.redwater.netdb.core.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;

/**
 * Computes the gaps that a table change, a restart or a lost disk opens (R7, R8). Under XOR distance a range is no interval, so it is split
 * into the regions whose keys have the same groups, and each of those is read like one key. That covers absent keys too.
 *
 * @param table the current table
 * @param minStartMillis the monotonic time from which no acknowledgment of an earlier process counts (R4), or now if that is later
 */
record GapPlanner(Placement placement, FloodfillTable table, long minStartMillis) {
    /** A random table needs a few hundred regions, but positions can be chosen so that their number grows exponentially. */
    private static final int MAX_REGION_COUNT = 2048;

    /** Returns gaps over the ranges in all of {@code tables}, for a restart or else for a lost disk. */
    List<Gap> createDiskGaps(List<FloodfillTable> tables, boolean isRestart) {
        List<ReplicaRange> ranges = tables.stream().map(placement::getRange).toList();
        Gap gap = createUnboundedGap(isRestart ? Gap.Cause.RESTART : Gap.Cause.NO_RECORDS, minStartMillis);
        // No session copies a region that is only partly in a range, so the scheduled tables split the regions too.
        return splitRegion(
                        KeyRegion.ALL,
                        region -> ranges.stream().anyMatch(range -> range.intersects(region)),
                        tables.toArray(FloodfillTable[]::new))
                .stream()
                .map(region -> addCurrentGroups(gap, region))
                .toList();
    }

    /**
     * Returns the gaps that the change from {@code previousTable} to {@code nextTable} opens. One of them is the current table.
     *
     * @param acquiredRanges the ranges for which the floodfill is ready or has gaps already
     * @param isPreviousReadable whether every save so far counts in one of the two tables
     */
    List<Gap> createHandoverGaps(
            FloodfillTable previousTable,
            FloodfillTable nextTable,
            List<ReplicaRange> acquiredRanges,
            boolean groupsShrank,
            boolean isPreviousReadable) {
        ReplicaRange range = placement.getRange(nextTable);
        if (!groupsShrank && acquiredRanges.stream().anyMatch(acquired -> acquired.covers(range))) {
            return List.of();
        }
        boolean isKnown = placement.isKnownToPublishers(previousTable, nextTable);
        List<Gap> gaps = new ArrayList<>();
        for (KeyRegion region : splitRegion(KeyRegion.ALL, range::intersects, previousTable, nextTable)) {
            boolean isUniform = findUndecidedBit(region, previousTable, nextTable) == 0;
            int groupMask = CatchUpRules.getGapGroupMask(
                    Coverage.getGroupMask(acquiredRanges, region),
                    isUniform ? range.getGroupMask(region) : ReplicaGroups.ALL_GROUPS,
                    groupsShrank);
            if (groupMask == 0) {
                continue;
            }
            ReplicaGroups previous = previousTable.getReplicas(region.getSampleKey());
            ReplicaGroups next = nextTable.getReplicas(region.getSampleKey());
            boolean mustWait = !isKnown
                    && CatchUpRules.mustAwaitPublishers(
                            previous, next, member -> nextTable.contains(member.routerKey()));
            long saveFreeMillis = isUniform && isPreviousReadable ? placement.getSaveFreeMillis(previous) : 0;
            long waitMillis = mustWait ? SlotSchedule.MAX_WRITE_LAG_MILLIS + StoreQuery.ATTEMPT_MILLIS : 0;
            Gap gap = new Gap(
                    region,
                    groupMask,
                    groupsShrank ? next.closest().size() : ReplicaGroups.GROUP_SIZE,
                    Gap.Cause.TABLE_CHANGE,
                    minStartMillis + waitMillis - saveFreeMillis,
                    isPreviousReadable ? List.of(previous) : List.of(),
                    isPreviousReadable ? Set.of() : new LinkedHashSet<>(Gap.getPositions(previous)),
                    false);
            gaps.add(isUniform ? addCurrentGroups(gap, region) : gap.withoutSources(region));
        }
        return gaps;
    }

    /** Returns {@code gaps} with their groups in the current table as a further source. */
    List<Gap> updateSources(List<Gap> gaps) {
        List<Gap> updatedGaps = new ArrayList<>();
        for (Gap gap : gaps) {
            if (gap.sources().isEmpty()) {
                updatedGaps.add(gap);
            } else {
                splitRegion(gap.region(), region -> true, table)
                        .forEach(region -> updatedGaps.add(addCurrentGroups(gap, region)));
            }
            if (updatedGaps.size() > 2 * MAX_REGION_COUNT) {
                long startMillis =
                        gaps.stream().mapToLong(Gap::startMillis).max().orElseThrow();
                return List.of(createUnboundedGap(Gap.Cause.NO_RECORDS, startMillis));
            }
        }
        return updatedGaps;
    }

    private static Gap createUnboundedGap(Gap.Cause cause, long startMillis) {
        return new Gap(
                KeyRegion.ALL,
                ReplicaGroups.ALL_GROUPS,
                ReplicaGroups.GROUP_SIZE,
                cause,
                startMillis,
                List.of(),
                Set.of(),
                false);
    }

    private Gap addCurrentGroups(Gap gap, KeyRegion region) {
        return table.findUndecidedBit(region) == 0
                ? gap.withCurrentGroups(region, table.getReplicas(region.getSampleKey()))
                : gap.withoutSources(region);
    }

    /** Splits breadth first, so that only the smallest regions stay unsplit at {@link #MAX_REGION_COUNT}. */
    private static List<KeyRegion> splitRegion(KeyRegion root, Predicate<KeyRegion> filter, FloodfillTable... tables) {
        List<KeyRegion> regions = new ArrayList<>();
        Queue<KeyRegion> queue = new ArrayDeque<>(List.of(root));
        while (!queue.isEmpty()) {
            KeyRegion region = queue.remove();
            if (filter.test(region)) {
                long bit = findUndecidedBit(region, tables);
                if (bit == 0 || regions.size() + queue.size() >= MAX_REGION_COUNT) {
                    regions.add(region);
                } else {
                    queue.addAll(region.splitAt(bit));
                }
            }
        }
        return regions;
    }

    private static long findUndecidedBit(KeyRegion region, FloodfillTable... tables) {
        long bits = 0;
        for (FloodfillTable table : tables) {
            bits |= table.findUndecidedBit(region);
        }
        return Long.highestOneBit(bits);
    }
}
