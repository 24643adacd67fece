package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import org.jspecify.annotations.Nullable;

/** Encrypts a request's upload once for all targets. Each {@code secret} seals one message, so the nonce is constant. */
record UploadCipher(byte[] secret) {
    static final int SECRET_BYTES = 16;

    private static final byte[] NO_ASSOCIATED_DATA = {};

    byte[] seal(CryptoSuite crypto, byte[] upload) {
        return crypto.seal(deriveKey(crypto), 0, NO_ASSOCIATED_DATA, upload);
    }

    byte @Nullable [] open(CryptoSuite crypto, byte[] ciphertext) {
        return crypto.open(deriveKey(crypto), 0, NO_ASSOCIATED_DATA, ciphertext);
    }

    private byte[] deriveKey(CryptoSuite crypto) {
        return crypto.deriveKey(secret, "netdb upload");
    }
}
