package net.redwater.netdb.core.exchange;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The key of one query, which only the origin and that target know. It encrypts the request's secret, the reply and the
 * attachment. It depends on the sealed payload, so that another target, which knows the request's secret, cannot replace
 * that. The secret is random, so the key is unique even where a floodfill's nonces repeat after a restart.
 *
 * <p>A query that is answered twice yields the same key, so the target adds a random salt to its nonces. An expiring
 * query is answered at most once per start of the target, and needs a shorter salt than one that can be replayed freely.
 */
final class QueryCipher {
    /** The bounds of what sealing adds to a reply's payload. */
    static final int MIN_REPLY_OVERHEAD_BYTES = Integer.BYTES + CryptoSuite.TAG_BYTES;

    static final int MAX_REPLY_OVERHEAD_BYTES = Long.BYTES + CryptoSuite.TAG_BYTES;

    /** The lowest two bits of a nonce, which stop a relay from presenting one kind of message as another. */
    private static final int SECRET_KIND = 0;

    private static final int REPLY_KIND = 1;
    private static final int ATTACHMENT_KIND = 2;
    private static final int KIND_BITS = 2;

    /** The lowest bit of the salt, which the nonce authenticates: the reply is not {@link ReplyContent#isPlain plain}. */
    private static final int ENVELOPE_FLAG = 1;

    private final CryptoSuite crypto;
    private final byte[] key;

    private final int saltBytes;

    QueryCipher(CryptoSuite crypto, byte[] sessionSecret, long nonce, byte[] sealedPayload) {
        this.crypto = crypto;
        key = crypto.hmac(
                sessionSecret,
                new ByteWriter(Long.BYTES + sealedPayload.length)
                        .writeLong(nonce)
                        .writeBytes(sealedPayload)
                        .toByteArray());
        saltBytes = QueryNonces.isExpiring(nonce) ? Integer.BYTES : Long.BYTES;
    }

    /** Encrypts or decrypts the request's secret. The payload's tag shows whether the result is right. */
    byte[] maskSecret(byte[] secret) {
        byte[] result = Arrays.copyOf(secret, secret.length);
        crypto.applyKeystream(key, SECRET_KIND, result, 0, result.length);
        return result;
    }

    /** Returns a number that identifies this query, whatever its datagram's header. */
    long getFingerprint() {
        return new ByteReader(key).readLong();
    }

    /** Returns a new salt followed by the ciphertext. */
    byte[] sealReply(RandomGenerator random, ReplyContent content) {
        byte[] payload = content.encode();
        byte[] salt = new byte[saltBytes];
        random.nextBytes(salt);
        salt[saltBytes - 1] = (byte) ((salt[saltBytes - 1] & ~ENVELOPE_FLAG) | (content.isPlain() ? 0 : ENVELOPE_FLAG));
        return new ByteWriter(saltBytes + payload.length + CryptoSuite.TAG_BYTES)
                .writeBytes(salt)
                .writeBytes(crypto.seal(key, getNonce(salt, REPLY_KIND), RequestCipher.NO_ASSOCIATED_DATA, payload))
                .toByteArray();
    }

    /** Returns null if the reply is not authentic or is malformed, which must not spoil those of other targets. */
    @Nullable
    ReplyContent openReply(byte[] sealedReply) {
        byte[] ciphertext = Arrays.copyOfRange(sealedReply, saltBytes, sealedReply.length);
        byte[] plaintext =
                crypto.open(key, getNonce(sealedReply, REPLY_KIND), RequestCipher.NO_ASSOCIATED_DATA, ciphertext);
        if (plaintext == null) {
            return null;
        }
        if ((sealedReply[saltBytes - 1] & ENVELOPE_FLAG) == 0) {
            return new ReplyContent(ReplyContent.Status.SERVED, plaintext, Extensions.NONE);
        }
        try {
            return ReplyContent.decode(plaintext);
        } catch (MalformedMessageException exception) {
            return null;
        }
    }

    byte[] sealAttachment(byte[] sealedReply, byte[] attachment) {
        return crypto.seal(key, getNonce(sealedReply, ATTACHMENT_KIND), RequestCipher.NO_ASSOCIATED_DATA, attachment);
    }

    byte @Nullable [] openAttachment(byte[] sealedReply, byte[] sealedAttachment) {
        return crypto.open(
                key, getNonce(sealedReply, ATTACHMENT_KIND), RequestCipher.NO_ASSOCIATED_DATA, sealedAttachment);
    }

    private long getNonce(byte[] sealedReply, int kind) {
        ByteReader reader = new ByteReader(sealedReply);
        return (saltBytes == Long.BYTES ? reader.readLong() : reader.readU32()) << KIND_BITS | kind;
    }
}
