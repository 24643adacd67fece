package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the payloads and the upload of one request, once for all of its targets, under a random secret that each query
 * carries in encrypted form. A target therefore costs a request 16 bytes of ciphertext, whatever the payload's size.
 */
final class RequestCipher {
    static final int SECRET_BYTES = 16;

    /** A sealed payload starts with its index among the request's distinct payloads, which is its nonce. */
    static final int PAYLOAD_OVERHEAD_BYTES = 1 + CryptoSuite.TAG_BYTES;

    private static final long UPLOAD_NONCE = 256;
    static final byte[] NO_ASSOCIATED_DATA = {};

    private final CryptoSuite crypto;
    private final byte[] key;

    RequestCipher(CryptoSuite crypto, byte[] secret) {
        this.crypto = crypto;
        key = crypto.deriveKey(secret, "netdb request");
    }

    byte[] sealPayload(int payloadIndex, byte[] payload) {
        return new ByteWriter(PAYLOAD_OVERHEAD_BYTES + payload.length)
                .writeU8(payloadIndex)
                .writeBytes(crypto.seal(key, payloadIndex, NO_ASSOCIATED_DATA, payload))
                .toByteArray();
    }

    byte @Nullable [] openPayload(byte[] sealedPayload) {
        ByteReader reader = new ByteReader(sealedPayload);
        return crypto.open(key, reader.readU8(), NO_ASSOCIATED_DATA, reader.readRemainingBytes());
    }

    byte[] sealUpload(byte[] upload) {
        return crypto.seal(key, UPLOAD_NONCE, NO_ASSOCIATED_DATA, upload);
    }

    byte @Nullable [] openUpload(byte[] sealedUpload) {
        return crypto.open(key, UPLOAD_NONCE, NO_ASSOCIATED_DATA, sealedUpload);
    }
}
