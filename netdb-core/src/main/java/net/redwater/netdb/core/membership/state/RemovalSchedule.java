package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * When the members of a table prepare and count removals. The larger the table, the more members leave, and the longer their probes and
 * counts take within the {@link QueryBudget}. Floodfills that keep the same schedule pass through the same few rosters.
 */
public enum RemovalSchedule {
    /** The budget covers a probe of every member in each slot, so removals are prepared and counted in the same one. */
    SMALL(100, 1, 3),
    MEDIUM(300, 1, 2),
    LARGE(Integer.MAX_VALUE, 3, 2);

    /** A report can bring a removal forward, so that floodfills agree on its slot, but never below this much silence. */
    public static final long MIN_SILENCE_MILLIS = 30_000;

    /** How long before a removal its floodfill's latest unanswered probe was sent at most. A returned member's polls rely on it (R8). */
    public static final long MAX_EVIDENCE_AGE_MILLIS = 45_000;

    /** The removals of one member in this many do not wait for the next round. */
    private static final int EARLY_ROUND_DIVISOR = 200;

    private static final long COUNT_MILLIS_PER_MEMBER = 100;
    private static final long MAX_COUNT_MILLIS = 120_000;

    private final int maxTableSize;
    private final long roundMillis;
    private final int minFailureCount;

    RemovalSchedule(int maxTableSize, int roundSlotCount, int minFailureCount) {
        this.maxTableSize = maxTableSize;
        roundMillis = roundSlotCount * SlotSchedule.SLOT_MILLIS;
        this.minFailureCount = minFailureCount;
    }

    public static RemovalSchedule of(FloodfillTable table) {
        return table.size() <= SMALL.maxTableSize ? SMALL : table.size() <= MEDIUM.maxTableSize ? MEDIUM : LARGE;
    }

    /** Returns the time from the start of a count in a table of {@code tableSize} within which a removal may rest on it. */
    public static long getCountTimeoutMillis(int tableSize) {
        return Math.min(MAX_COUNT_MILLIS, Math.max(SlotSchedule.SLOT_MILLIS, tableSize * COUNT_MILLIS_PER_MEMBER));
    }

    /** Returns for how long a confirmation binds a member of a table of {@code tableSize}. The asker's table may be twice as large. */
    public static long getBindingMillis(int tableSize) {
        return getCountTimeoutMillis(2 * tableSize);
    }

    /**
     * Returns the longest time between two failed probes that show one silence. It covers the probes and counts of a lost third, after
     * whose removal the table has {@code tableSize} members.
     */
    public static long getMaxProbeGapMillis(int tableSize) {
        return SlotSchedule.REMOVAL_DELAY_MILLIS
                + (tableSize <= SMALL.maxTableSize ? 0 : (long) (2 * tableSize / QueryBudget.QUERIES_PER_MILLISECOND));
    }

    /** Returns whether a probe that fails {@code gapMillis} after the previous one continues that one's silence. */
    public static boolean continuesSilence(long gapMillis, int tableSize) {
        return gapMillis <= getMaxProbeGapMillis(tableSize);
    }

    /** Returns for how long after an interruption others may join it with the next one. Their table may be twice as large. */
    public static long getSuspicionMillis(int tableSize) {
        return getMaxProbeGapMillis(2 * tableSize);
    }

    /** Returns whether so many of a table are due that their counts start before the next {@link #isRoundStart round}. */
    public static boolean startsEarlyRound(int dueCount, int tableSize) {
        return dueCount * EARLY_ROUND_DIVISOR >= tableSize;
    }

    /** Returns how many of its own probes a member must fail before a floodfill prepares its removal. */
    public int getMinFailureCount() {
        return minFailureCount;
    }

    public boolean isRoundStart(long slotMillis) {
        return Math.floorMod(slotMillis, roundMillis) == 0;
    }
}
