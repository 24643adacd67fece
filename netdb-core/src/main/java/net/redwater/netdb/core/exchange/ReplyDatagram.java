package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * A REPLY. The flags are cleartext, because the fan-out acts on them. {@code nonce} is also the address token. A
 * {@code deferred} reply waited at the target, for a batch or a disk write, so it is no sample of the round trip.
 */
record ReplyDatagram(
        int queryId, boolean refused, boolean hasAttachment, boolean deferred, long nonce, byte[] ciphertext) {
    static final int HEADER_BYTES = 1 + Integer.BYTES + 1 + Long.BYTES;

    private static final int REFUSED_FLAG = 1;
    private static final int HAS_ATTACHMENT_FLAG = 2;
    private static final int DEFERRED_FLAG = 4;

    static ReplyDatagram decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        int queryId = reader.readInt();
        int flags = reader.readU8();
        if (flags > (REFUSED_FLAG | HAS_ATTACHMENT_FLAG | DEFERRED_FLAG)) {
            throw new MalformedMessageException("reply flags are " + flags + ", expected 0 to 7");
        }
        return new ReplyDatagram(
                queryId,
                (flags & REFUSED_FLAG) != 0,
                (flags & HAS_ATTACHMENT_FLAG) != 0,
                (flags & DEFERRED_FLAG) != 0,
                reader.readLong(),
                reader.readRemainingBytes());
    }

    byte[] encode() {
        return DatagramType.REPLY
                .createWriter(HEADER_BYTES + ciphertext.length)
                .writeInt(queryId)
                .writeU8((refused ? REFUSED_FLAG : 0)
                        | (hasAttachment ? HAS_ATTACHMENT_FLAG : 0)
                        | (deferred ? DEFERRED_FLAG : 0))
                .writeLong(nonce)
                .writeBytes(ciphertext)
                .toByteArray();
    }
}
