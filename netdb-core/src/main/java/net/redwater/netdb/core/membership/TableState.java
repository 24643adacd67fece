package net.redwater.netdb.core.membership;

import net.redwater.netdb.core.membership.roster.SlotSchedule;

/** What a router may do with its floodfill table (R8). Each state allows everything that the earlier ones do. */
public enum TableState {
    /** The router has no table, has not verified its clock, differs in its settings, is too old, or is about to refresh an old table. */
    JOINING,
    /** Polls fail, and saves may have left this table's replicas, so no answer counts. */
    EXPIRED,
    /** Polls fail, but every save still counts in this table. Lookups succeed without being confirmed. */
    OUTDATED,
    /** The table is at most one view lag old. */
    CURRENT,
    /** The table is so recent that no replica which it lacks can have caught up, so saves count in it. */
    WRITABLE;

    /** Returns the state of a table that was confirmed {@code ageMillis} ago. */
    static TableState fromAge(long ageMillis, long readLeaseLeftMillis, boolean latestPollFailed) {
        if (ageMillis < SlotSchedule.MAX_VIEW_LAG_MILLIS) {
            return ageMillis < SlotSchedule.MAX_WRITE_LAG_MILLIS ? WRITABLE : CURRENT;
        }
        if (!latestPollFailed) {
            return JOINING;
        }
        return readLeaseLeftMillis > 0 ? OUTDATED : EXPIRED;
    }

    public boolean isAtLeast(TableState other) {
        return compareTo(other) >= 0;
    }
}
