package net.redwater.netdb.core.membership.probe;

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
public record ProbeReply(boolean optedOut, PeerTime time, long continuousMillis, long memberId, long gossipChecksum) {
    public static ProbeReply decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        ProbeReply reply = new ProbeReply(
                reader.readBoolean(), PeerTime.read(reader), reader.readLong(), reader.readLong(), reader.readLong());
        reader.requireEnd();
        return reply;
    }

    /** Returns the reply of a router that has opted out, as which one on the operators' denylist counts. */
    ProbeReply toOptedOut() {
        return new ProbeReply(true, time, continuousMillis, 0, gossipChecksum);
    }

    public byte[] encode() {
        return time.write(new ByteWriter().writeBoolean(optedOut))
                .writeLong(continuousMillis)
                .writeLong(memberId)
                .writeLong(gossipChecksum)
                .toByteArray();
    }
}
