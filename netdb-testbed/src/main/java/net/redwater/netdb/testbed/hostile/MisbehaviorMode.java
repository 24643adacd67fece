package net.redwater.netdb.testbed.hostile;

import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * How a hostile router treats directory requests or tunnel traffic. A relay cannot read what it carries, so each mode
 * maps to the nearest attack on opaque datagrams.
 */
public enum MisbehaviorMode {
    /** A floodfill never replies. A relay discards all that it is to forward. */
    DROP,
    /** The request or tunnel datagram is delayed by 5 to 30 seconds. */
    STALL,
    /** A floodfill confirms stores without storing. A relay accepts tunnels and acknowledges cells, but returns none. */
    ACK_AND_DROP,
    /** A floodfill confirms stores but serves the oldest version that it has. A relay replays earlier datagrams. */
    STALE,
    /** A floodfill stores honestly but denies having any record. A relay behaves as in {@link #ACK_AND_DROP}. */
    NOT_FOUND,
    /** A floodfill serves forged records and version claims. A relay alters the datagrams that it forwards. */
    FORGE,
    /** A floodfill refuses every request as overloaded. A relay discards half of what it is to forward. */
    BUSY,
    /** One of the modes above, chosen at random for each request or datagram. */
    MIXED,
    /** A floodfill offers random bytes of the maximum size as the record, or announces one and sends none. A relay is honest. */
    INVALID_ATTACHMENT,
    /** A floodfill votes for a false roster of the maximum size, and serves its pages slowly. A relay is honest. */
    FALSE_ROSTER,
    /** A floodfill stores router records of new keys that copy the contacts of the relays that it knows. A relay is honest. */
    CLAIM_CONTACTS,
    /** Like {@link #DROP}, but a floodfill serves audits, so it stays listed. A relay is honest. */
    EVASIVE_DROP,
    /** Like {@link #STALL}, but a floodfill serves audits, so it stays listed. A relay is honest. */
    EVASIVE_STALL;

    private static final MisbehaviorMode[] CONCRETE_MODES =
            EnumSet.range(DROP, BUSY).toArray(MisbehaviorMode[]::new);

    /** Returns the modes that affect both directory requests and tunnel traffic. */
    public static List<MisbehaviorMode> getCommonModes() {
        return List.copyOf(EnumSet.range(DROP, MIXED));
    }

    /** Returns whether a floodfill in this mode passes every audit. */
    public boolean isEvasive() {
        return this == EVASIVE_DROP || this == EVASIVE_STALL;
    }

    /** Returns the delay of one request or datagram in mode {@link #STALL}. */
    static long generateStallMillis(RandomGenerator random) {
        return random.nextLong(5_000, 30_000);
    }

    /** Returns the mode to apply to one request or datagram, which is never {@link #MIXED}. */
    MisbehaviorMode selectConcreteMode(RandomGenerator random) {
        return this == MIXED ? CONCRETE_MODES[random.nextInt(CONCRETE_MODES.length)] : this;
    }
}
