package net.redwater.netdb.core.crypto;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A Noise handshake message: the sender's ephemeral key, followed by the encrypted payload. */
record HandshakeMessage(byte[] ephemeralKey, byte[] ciphertext) {
    /** Returns null if {@code message} is too short. */
    static @Nullable HandshakeMessage decode(byte[] message) {
        if (message.length < CryptoSuite.KEY_BYTES + CryptoSuite.TAG_BYTES) {
            return null;
        }
        ByteReader reader = new ByteReader(message);
        return new HandshakeMessage(reader.readBytes(CryptoSuite.KEY_BYTES), reader.readRemainingBytes());
    }

    byte[] encode() {
        return new ByteWriter(ephemeralKey.length + ciphertext.length)
                .writeBytes(ephemeralKey)
                .writeBytes(ciphertext)
                .toByteArray();
    }
}
