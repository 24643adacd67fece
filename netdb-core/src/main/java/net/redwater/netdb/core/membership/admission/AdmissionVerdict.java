package net.redwater.netdb.core.membership.admission;

import java.util.List;

/** A floodfill's reply to an announcement. The ordinal is the wire code. */
public enum AdmissionVerdict {
    /** The floodfill has verified this entry. */
    ADMITTED,
    /** The floodfill is probing the announced address. */
    PROBING,
    /** A limit on probes or candidates is reached. */
    BUSY,
    /** The opt-in time is neither about now nor the one that the floodfill remembers. */
    UNKNOWN_AGE,
    /** The signature or the activation time is wrong, or another key holds the position. */
    INVALID,
    /** Other candidates have won the slot of the activation, so a later one must be announced. */
    DEFERRED,
    /** The address prefix has its maximum of candidates or of members. */
    PREFIX_FULL,
    /** The key was evicted within the last hour. */
    EVICTED;

    private static final List<AdmissionVerdict> VALUES = List.of(values());

    public byte[] encode() {
        return new byte[] {(byte) VALUES.indexOf(this)};
    }
}
