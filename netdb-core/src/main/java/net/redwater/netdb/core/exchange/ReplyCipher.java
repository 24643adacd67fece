package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.NoiseN;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the reply to one query, and its attachment.
 *
 * <p>A replayed query yields the same key, so the floodfill chooses a random nonce. Its lowest bit is replaced, which
 * stops a relay from swapping a reply and an attachment. The Noise key depends only on the two key pairs; {@code
 * handshakeHash} as associated data binds the reply to the query's content as well.
 */
record ReplyCipher(byte[] key, byte[] handshakeHash) {
    static ReplyCipher of(NoiseN.Result handshake) {
        return new ReplyCipher(handshake.replyKey(), handshake.handshakeHash());
    }

    byte[] sealReply(CryptoSuite crypto, long nonce, byte[] payload) {
        return crypto.seal(key, nonce & ~1L, handshakeHash, payload);
    }

    byte @Nullable [] openReply(CryptoSuite crypto, long nonce, byte[] ciphertext) {
        return crypto.open(key, nonce & ~1L, handshakeHash, ciphertext);
    }

    byte[] sealAttachment(CryptoSuite crypto, long nonce, byte[] attachment) {
        return crypto.seal(key, nonce | 1, handshakeHash, attachment);
    }

    byte @Nullable [] openAttachment(CryptoSuite crypto, long nonce, byte[] ciphertext) {
        return crypto.open(key, nonce | 1, handshakeHash, ciphertext);
    }
}
