package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * A QUERY.
 *
 * @param queryId random for each target, so that one target cannot spoof the reply of another
 * @param token the target's address token, with which the query pulls the attachment or carries the upload
 * @param upload the request's sealed upload, or null if the target has to ask for it
 */
record QueryDatagram(
        int queryId,
        byte[] ephemeralKey,
        Priority priority,
        int flags,
        long nonce,
        long token,
        byte[] maskedSecret,
        byte[] sealedPayload,
        byte @Nullable [] upload) {
    /** The fan-out has sent this query before, so the reply is no sample of the round trip. */
    static final int REPEATED_FLAG = 1;

    /** The target is to send its attachment without a PULL. Such a query has a token or padding. */
    static final int PULL_FLAG = 2;

    /** The fan-out has chosen to send the upload to every target itself. */
    static final int NO_FLOOD_FLAG = 4;

    /** The upload's fragments follow the query without an UPLOAD_REQUEST. */
    static final int UPLOAD_FOLLOWS_FLAG = 8;

    /** A bridge has forwarded the query, so its source is not the sender's address. */
    static final int BRIDGED_FLAG = 32;

    /** Set by the encoding alone. */
    private static final int HAS_UPLOAD_FLAG = 16;

    private static final int HEADER_BYTES =
            1 + Integer.BYTES + CryptoSuite.KEY_BYTES + 2 + Long.BYTES + RequestCipher.SECRET_BYTES;
    private static final int MAX_AMPLIFICATION = 3;

    /** With this padding, an UPLOAD_REQUEST and a full datagram are within the bound of R13. */
    private static final int PADDING_BYTES = (Transport.MAX_DATAGRAM_BYTES + FragmentRequest.BYTES) / MAX_AMPLIFICATION
            - HEADER_BYTES
            - Long.BYTES
            - RequestCipher.PAYLOAD_OVERHEAD_BYTES;

    /** The odd integer nearest to 2^64 divided by the golden ratio, which spreads consecutive numbers evenly. */
    private static final long RANK_MULTIPLIER = 0x9e3779b97f4a7c15L;

    static QueryDatagram decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        int queryId = reader.readInt();
        byte[] ephemeralKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        Priority priority = Priority.read(reader);
        int flags = reader.readBoundedU8("query flags", 2 * BRIDGED_FLAG - 1);
        boolean hasUpload = (flags & HAS_UPLOAD_FLAG) != 0;
        long nonce = reader.readLong();
        long token = hasUpload || (flags & PULL_FLAG) != 0 ? reader.readLong() : AddressTokens.NONE;
        reader.skip(countPaddingBytes(flags, token));
        byte[] maskedSecret = reader.readBytes(RequestCipher.SECRET_BYTES);
        byte[] upload = hasUpload ? reader.readSizedBytes() : null;
        byte[] sealedPayload = reader.readBytes(FanOutPlan.checkPayloadLength(reader.getRemaining()));
        return new QueryDatagram(
                queryId,
                ephemeralKey,
                priority,
                flags & ~HAS_UPLOAD_FLAG,
                nonce,
                token,
                maskedSecret,
                sealedPayload,
                upload);
    }

    /** Returns whether a query with {@code sealedPayload} has room for {@code upload}. */
    static boolean canCarry(byte[] sealedPayload, byte[] upload) {
        return HEADER_BYTES + Long.BYTES + Short.BYTES + upload.length + sealedPayload.length
                <= Transport.MAX_DATAGRAM_BYTES;
    }

    /** Returns the payload size at which an UPLOAD_REQUEST and the REPLY together reach the bound of R13. */
    static int getMaxReplyPayloadBytes(byte[] sealedPayload) {
        int overheadBytes =
                FragmentRequest.BYTES + ReplyDatagram.MAX_HEADER_BYTES + QueryCipher.MAX_REPLY_OVERHEAD_BYTES;
        return Math.min(
                Request.MAX_PAYLOAD_BYTES, MAX_AMPLIFICATION * (HEADER_BYTES + sealedPayload.length) - overheadBytes);
    }

    byte[] encode() {
        ByteWriter writer = DatagramType.QUERY
                .createWriter(getLength())
                .writeInt(queryId)
                .writeBytes(ephemeralKey)
                .writeU8(priority.getCode())
                .writeU8(flags | (upload == null ? 0 : HAS_UPLOAD_FLAG))
                .writeLong(nonce);
        if (hasToken()) {
            writer.writeLong(token);
        }
        writer.writeBytes(new byte[countPaddingBytes(flags, token)]).writeBytes(maskedSecret);
        if (upload != null) {
            writer.writeSizedBytes(upload);
        }
        return writer.writeBytes(sealedPayload).toByteArray();
    }

    boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    /** Returns a number from 0 to 1 that is random for each request and the same for all of its targets. */
    double getRank() {
        long requestId = new ByteReader(ephemeralKey).readLong() + QueryNonces.getRequestNumber(nonce);
        return ((requestId * RANK_MULTIPLIER) >>> (Long.SIZE - Byte.SIZE)) / 256.0;
    }

    int getLength() {
        return HEADER_BYTES
                + (hasToken() ? Long.BYTES : 0)
                + countPaddingBytes(flags, token)
                + (upload == null ? 0 : Short.BYTES + upload.length)
                + sealedPayload.length;
    }

    /** Returns whether the query is so large that its reply may fill a datagram without a token. */
    boolean isPadded() {
        return countPaddingBytes(flags, token) > 0;
    }

    private static int countPaddingBytes(int flags, long token) {
        return (flags & PULL_FLAG) != 0 && token == AddressTokens.NONE ? PADDING_BYTES : 0;
    }

    private boolean hasToken() {
        return upload != null || hasFlag(PULL_FLAG);
    }
}
