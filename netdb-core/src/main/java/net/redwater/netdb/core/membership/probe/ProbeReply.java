package net.redwater.netdb.core.membership.probe;

import java.util.List;
import net.redwater.netdb.core.membership.maintenance.Gossip;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The reply to a probe. Only the holder of the contact's encryption key, at the contact's address, can send it.
 *
 * @param optedOut whether the router asks to be removed
 * @param continuousMillis for how long the router has run since its start or the latest step of its system clock
 * @param memberId the ID of the entry that the router claims, or 0
 * @param gossipChecksum a checksum of the router's {@link Gossip}, or 0 if that is empty
 */
public record ProbeReply(
        boolean optedOut,
        PeerTime time,
        long continuousMillis,
        long memberId,
        long gossipChecksum,
        Condition condition) {
    /** The router's own explanation for audits that it may fail. It only delays an eviction, so a liar gains a bounded time. */
    public enum Condition {
        SERVING,
        OVERLOADED,
        /** It has no table in which it may answer. */
        NOT_READY
    }

    private static final List<Condition> CONDITIONS = List.of(Condition.values());

    public ProbeReply(boolean optedOut, PeerTime time, long continuousMillis, long memberId, long gossipChecksum) {
        this(optedOut, time, continuousMillis, memberId, gossipChecksum, Condition.SERVING);
    }

    public static ProbeReply decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int flags = reader.readBoundedU8("flags", 2 * CONDITIONS.size() - 1);
        ProbeReply reply = new ProbeReply(
                flags % 2 == 1,
                PeerTime.read(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                CONDITIONS.get(flags / 2));
        reader.requireEnd();
        return reply;
    }

    /** Returns the reply of a router that has opted out, as which one on the operators' denylist counts. */
    ProbeReply toOptedOut() {
        return new ProbeReply(true, time, continuousMillis, 0, gossipChecksum, condition);
    }

    public byte[] encode() {
        return time.write(new ByteWriter().writeU8(2 * CONDITIONS.indexOf(condition) + (optedOut ? 1 : 0)))
                .writeLong(continuousMillis)
                .writeLong(memberId)
                .writeLong(gossipChecksum)
                .toByteArray();
    }
}
