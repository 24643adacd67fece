package net.redwater.netdb.core.membership.state;

import java.util.OptionalLong;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * When the members of a table prepare and count removals. The larger the table, the more members leave, and the longer their probes and
 * counts take within the {@link QueryBudget}. Floodfills that keep the same schedule pass through the same few rosters.
 */
public enum RemovalSchedule {
    /** The budget covers a probe of every member in each slot, so removals are prepared and counted in the same one. */
    SMALL(100, 1, 0),
    MEDIUM(300, 1, 1),
    LARGE(Integer.MAX_VALUE, 3, 2);

    /** How long before a removal its floodfill's latest unanswered probe was sent at most. A returned member's polls rely on it (R8). */
    public static final long MAX_EVIDENCE_AGE_MILLIS = 45_000;

    private static final long COUNT_MILLIS_PER_MEMBER = 100;
    private static final long MAX_COUNT_MILLIS = 120_000;

    private final int maxTableSize;
    private final long roundMillis;
    private final long countDelayMillis;

    RemovalSchedule(int maxTableSize, int roundSlotCount, int countDelaySlotCount) {
        this.maxTableSize = maxTableSize;
        roundMillis = roundSlotCount * SlotSchedule.SLOT_MILLIS;
        countDelayMillis = countDelaySlotCount * SlotSchedule.SLOT_MILLIS;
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

    /** Returns the slot from which the removal is prepared whose gossiped time is {@code removalMillis}. */
    public long getPreparationMillis(long removalMillis) {
        return removalMillis + Math.floorMod(-removalMillis, roundMillis);
    }

    /** Returns the latest preparation slot whose removals are counted in the slot at {@code slotMillis}, if counts start in it. */
    public OptionalLong findCountedPreparationMillis(long slotMillis) {
        long preparationMillis = slotMillis - countDelayMillis;
        return Math.floorMod(preparationMillis, roundMillis) == 0
                ? OptionalLong.of(preparationMillis)
                : OptionalLong.empty();
    }
}
