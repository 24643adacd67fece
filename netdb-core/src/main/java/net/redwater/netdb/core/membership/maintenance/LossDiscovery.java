package net.redwater.netdb.core.membership.maintenance;

import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.RemovalSchedule;

/**
 * Tells whether removals wait until the extent of a loss is known. Until then, counts would ask the unknown members and fail, and floodfills
 * would prepare different batches.
 */
final class LossDiscovery {
    /** The members that a quarter of the budget finds silent within the minimum silence. */
    private static final int MAX_RECENT_SILENCE_COUNT =
            (int) (RemovalSchedule.MIN_SILENCE_MILLIS * QueryBudget.QUERIES_PER_MILLISECOND / 4);

    /** Until this monotonic time, the latest members of the loss have not been silent for long enough. */
    private long endMillis = Long.MIN_VALUE;

    /** The ticks that removals have waited, less those since. Members that fall silent again and again can take only half of the time. */
    private int waitedTickCount;

    private boolean waiting;

    /** Runs once a second. {@code recentSilenceCount} members of a table of {@code tableSize} fell silent within the minimum silence. */
    void handleTick(long nowMillis, int recentSilenceCount, int tableSize) {
        if (recentSilenceCount > MAX_RECENT_SILENCE_COUNT && (waiting || waitedTickCount == 0)) {
            endMillis = nowMillis + SlotSchedule.SLOT_MILLIS;
        }
        if (1000L * waitedTickCount >= RemovalSchedule.getMaxProbeGapMillis(tableSize) / 3) {
            endMillis = Long.MIN_VALUE;
        }
        waiting = nowMillis < endMillis;
        waitedTickCount = Math.max(0, waitedTickCount + (waiting ? 1 : -1));
    }

    boolean delaysRemovals() {
        return waiting;
    }
}
