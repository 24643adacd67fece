package net.redwater.netdb.core.membership.roster;

/**
 * The times at which rosters change. Changes are batched in slots of wall time, so that all floodfills pass through the
 * same few rosters whatever the order in which gossip reaches them.
 */
public final class SlotSchedule {
    public static final long SLOT_MILLIS = 10_000;

    /** How long before its activation a floodfill is listed: a poll interval, and 30 s for clocks that are fast (R8). */
    public static final long LISTING_LEAD_MILLIS = 60_000;

    /**
     * The least time from a listing to its activation, which allows for an announcement that arrives a slot late. A split that hides
     * the listing from one side must be detected before the activation (R15).
     */
    public static final long MIN_LISTING_LEAD_MILLIS = LISTING_LEAD_MILLIS - SLOT_MILLIS;

    /** How long after its first unanswered probe a floodfill is removed at the earliest. */
    public static final long REMOVAL_DELAY_MILLIS = 60_000;

    /** How long before a removal is prepared the last unanswered probe was sent at most, and so how long after a return that can happen. */
    public static final long MAX_REMOVAL_EVIDENCE_AGE_MILLIS = 4500;

    /** The time allowed for an announcement to reach every floodfill. */
    public static final long GOSSIP_MILLIS = 15_000;

    /** The longest time for which a ready router's table lacks a change that another's has (R8). */
    public static final long MAX_VIEW_LAG_MILLIS = 60_000;

    /** The greatest age of the table in which a save is counted: a poll interval and its retries (R8). */
    public static final long MAX_WRITE_LAG_MILLIS = 30_000;

    /**
     * The greatest age of a table in which answers count (R8). A removal or an activation that a poll did not show takes
     * effect at least 60 s after it, and saves count in the previous table for one more view lag.
     */
    public static final long MAX_READ_LAG_MILLIS =
            Math.min(REMOVAL_DELAY_MILLIS, LISTING_LEAD_MILLIS) + MAX_VIEW_LAG_MILLIS;

    private SlotSchedule() {}

    public static long roundUpToSlot(long wallMillis) {
        return roundDownToSlot(wallMillis + SLOT_MILLIS - 1);
    }

    public static long roundDownToSlot(long wallMillis) {
        return wallMillis - Math.floorMod(wallMillis, SLOT_MILLIS);
    }

    /** Returns the earliest activation time of which everyone can learn beforehand. */
    public static long getEarliestActivationMillis(long wallMillis) {
        return roundUpToSlot(wallMillis + GOSSIP_MILLIS + LISTING_LEAD_MILLIS);
    }
}
