package net.redwater.netdb.core.catchup;

import java.util.Set;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.ReplicaRange;
import org.jspecify.annotations.Nullable;

/**
 * The result of a finished reconciliation: this floodfill durably holds all that the peer held in {@code range} at the
 * monotonic time {@code startMillis}, except at {@code skippedPositions}.
 *
 * @param coverage the peer's readiness before it listed anything, or null if that was not requested
 * @param skippedPositions of the records with invalid times, and of the new keys that the store did not take
 * @param storeFull whether one was skipped for lack of room
 */
public record SessionReport(
        long startMillis,
        ReplicaRange range,
        @Nullable Coverage coverage,
        Set<Long> skippedPositions,
        boolean storeFull) {
    /** A session that skips this many keys counts as having skipped all. */
    public static final int MAX_SKIPPED_KEY_COUNT = 4096;

    public boolean differsOnlyInTime(SessionReport other) {
        return equals(
                new SessionReport(startMillis, other.range, other.coverage, other.skippedPositions, other.storeFull));
    }

    /** Returns whether the peer's part of {@code region}, as it was at {@code minStartMillis} or later, has been copied. */
    boolean includes(KeyRegion region, long minStartMillis) {
        return startMillis >= minStartMillis
                && range.getGroupMask(region) != 0
                && skippedPositions.size() < MAX_SKIPPED_KEY_COUNT
                && (region.mask() == -1L
                        ? !skippedPositions.contains(region.bits())
                        : skippedPositions.stream()
                                .noneMatch(position -> region.intersects(new KeyRegion(position, -1L))));
    }
}
