package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;

/**
 * A REPLY. The flags are cleartext, because the fan-out acts on them. {@code nonce} is also the address token. A
 * {@code deferred} reply waited at the target, as for a disk write, so it is no sample of the round trip.
 *
 * @param attachmentDelayMillis when the target expects to have the attachment, or 0 if it has it; encoding rounds it up
 */
record ReplyDatagram(
        int queryId,
        boolean refused,
        boolean hasAttachment,
        boolean deferred,
        long attachmentDelayMillis,
        long nonce,
        byte[] ciphertext) {
    static final int HEADER_BYTES = 1 + Integer.BYTES + 1 + Long.BYTES;

    private static final int REFUSED_FLAG = 1;
    private static final int HAS_ATTACHMENT_FLAG = 2;
    private static final int DEFERRED_FLAG = 4;
    private static final int DELAY_SHIFT = 3;
    private static final int MAX_DELAY_UNITS = 0xff >> DELAY_SHIFT;
    private static final long DELAY_UNIT_MILLIS = 64;

    static ReplyDatagram decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        int queryId = reader.readInt();
        int flags = reader.readU8();
        return new ReplyDatagram(
                queryId,
                (flags & REFUSED_FLAG) != 0,
                (flags & HAS_ATTACHMENT_FLAG) != 0,
                (flags & DEFERRED_FLAG) != 0,
                (flags >> DELAY_SHIFT) * DELAY_UNIT_MILLIS,
                reader.readLong(),
                reader.readRemainingBytes());
    }

    byte[] encode() {
        int delayUnits =
                (int) Math.min(MAX_DELAY_UNITS, (attachmentDelayMillis + DELAY_UNIT_MILLIS - 1) / DELAY_UNIT_MILLIS);
        return DatagramType.REPLY
                .createWriter(HEADER_BYTES + ciphertext.length)
                .writeInt(queryId)
                .writeU8((refused ? REFUSED_FLAG : 0)
                        | (hasAttachment ? HAS_ATTACHMENT_FLAG : 0)
                        | (deferred ? DEFERRED_FLAG : 0)
                        | (delayUnits << DELAY_SHIFT))
                .writeLong(nonce)
                .writeBytes(ciphertext)
                .toByteArray();
    }
}
