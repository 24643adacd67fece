package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** What a query's Noise message encrypts. The top bit of the request type marks an upload, so lookups pay no byte for it. */
record QueryPlaintext(byte[] payload, @Nullable UploadCipher uploadCipher) {
    static final int MAX_BYTES = Request.MAX_PAYLOAD_BYTES + UploadCipher.SECRET_BYTES;

    private static final byte HAS_UPLOAD_FLAG = (byte) 0x80;

    static QueryPlaintext decode(byte[] bytes) {
        boolean hasUpload = (new ByteReader(bytes).readU8() & HAS_UPLOAD_FLAG) != 0;
        int payloadLength = bytes.length - (hasUpload ? UploadCipher.SECRET_BYTES : 0);
        if (payloadLength < 1 || payloadLength > Request.MAX_PAYLOAD_BYTES) {
            throw new MalformedMessageException(
                    "payload length is " + payloadLength + ", expected 1 to " + Request.MAX_PAYLOAD_BYTES);
        }
        if (!hasUpload) {
            return new QueryPlaintext(bytes, null);
        }
        ByteReader reader = new ByteReader(bytes);
        byte[] payload = reader.readBytes(payloadLength);
        payload[0] ^= HAS_UPLOAD_FLAG;
        return new QueryPlaintext(payload, new UploadCipher(reader.readRemainingBytes()));
    }

    byte[] encode() {
        if (uploadCipher == null) {
            return payload;
        }
        byte[] bytes = new ByteWriter()
                .writeBytes(payload)
                .writeBytes(uploadCipher.secret())
                .toByteArray();
        bytes[0] |= HAS_UPLOAD_FLAG;
        return bytes;
    }
}
