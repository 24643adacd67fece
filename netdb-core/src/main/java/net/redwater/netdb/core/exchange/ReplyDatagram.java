package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;

/** A REPLY. The flags are cleartext, because the fan-out acts on them. {@code nonce} is also the address token. */
record ReplyDatagram(int queryId, boolean refused, boolean hasAttachment, long nonce, byte[] ciphertext) {
    static final int HEADER_BYTES = 1 + Integer.BYTES + 1 + Long.BYTES;

    private static final int REFUSED_FLAG = 1;
    private static final int HAS_ATTACHMENT_FLAG = 2;

    static ReplyDatagram decode(byte[] datagram) {
        ByteReader reader = new ByteReader(datagram).skip(1);
        int queryId = (int) reader.readU32();
        // The bound excludes a refusal with an attachment.
        int flags = reader.readBoundedU8("reply flags", HAS_ATTACHMENT_FLAG);
        return new ReplyDatagram(
                queryId,
                flags == REFUSED_FLAG,
                flags == HAS_ATTACHMENT_FLAG,
                reader.readLong(),
                reader.readRemainingBytes());
    }

    byte[] encode() {
        return new ByteWriter(HEADER_BYTES + ciphertext.length)
                .writeU8(DatagramType.REPLY.getCode())
                .writeU32(Integer.toUnsignedLong(queryId))
                .writeU8((refused ? REFUSED_FLAG : 0) | (hasAttachment ? HAS_ATTACHMENT_FLAG : 0))
                .writeLong(nonce)
                .writeBytes(ciphertext)
                .toByteArray();
    }
}
