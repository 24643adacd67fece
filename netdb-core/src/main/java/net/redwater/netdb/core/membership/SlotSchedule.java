package net.redwater.netdb.core.membership;

/**
 * The times at which rosters change. Changes are batched in slots of wall time, so that all floodfills pass through the
 * same few rosters whatever the order in which gossip reaches them.
 */
final class SlotSchedule {
    static final long SLOT_MILLIS = 10_000;

    /** How long before its activation a floodfill is listed: a poll interval, and 30 s for clocks that are fast (R8). */
    static final long LISTING_LEAD_MILLIS = 60_000;

    /** The time allowed for an announcement to reach every floodfill. */
    static final long GOSSIP_MILLIS = 15_000;

    private SlotSchedule() {}

    static long roundUpToSlot(long wallMillis) {
        return roundDownToSlot(wallMillis + SLOT_MILLIS - 1);
    }

    static long roundDownToSlot(long wallMillis) {
        return wallMillis - Math.floorMod(wallMillis, SLOT_MILLIS);
    }

    /** Returns the earliest activation time of which everyone can learn beforehand. */
    static long getEarliestActivationMillis(long wallMillis) {
        return roundUpToSlot(wallMillis + GOSSIP_MILLIS + LISTING_LEAD_MILLIS);
    }
}
