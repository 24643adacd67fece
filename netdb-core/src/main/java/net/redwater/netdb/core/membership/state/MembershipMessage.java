package net.redwater.netdb.core.membership.state;

import java.util.List;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** The second byte of a membership request. The ordinal is the wire code, so a new constant goes last. */
public enum MembershipMessage {
    POLL,
    GET_MANIFEST,
    GET_PAGE,
    PROBE,
    GET_GOSSIP,
    GET_ANNOUNCEMENTS,
    ANNOUNCE,
    PROBE_INDIRECTLY,
    GET_DELTA,
    HOT_KEY,
    SYNC_BACKUP,
    CHECK_LISTING,
    CHECK_LOSS,
    GET_AGE,
    GET_FORMER_MEMBERS,
    CHECK_REMOVAL,
    REPORT_ROSTER_LOSS,
    NOTIFY_CONVICTION,
    CHECK_EVICTION;

    public static final byte[] EMPTY_PAYLOAD = {};

    private static final List<MembershipMessage> VALUES = List.of(values());

    public static MembershipMessage read(ByteReader reader) {
        return reader.readType("membership message type", VALUES);
    }

    public ByteWriter createWriter() {
        return RequestType.MEMBERSHIP.createWriter().writeU8(VALUES.indexOf(this));
    }

    /** Returns whether the handler attributes the request to its source address. */
    public boolean dependsOnSource() {
        return this == ANNOUNCE || this == REPORT_ROSTER_LOSS;
    }
}
