package net.redwater.netdb.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The cryptographic primitives of the protocol. An instance belongs to one thread. */
public interface CryptoSuite {
    int KEY_BYTES = 32;
    int HASH_BYTES = 32;
    int SIGNATURE_BYTES = 64;
    int TAG_BYTES = 16;

    /** Returns the SHA-256 of the concatenation of {@code parts}. */
    byte[] hash(byte[]... parts);

    /** Equals {@link #hash}, but must not be metered: routers share a cache of the results, so the call count is nondeterministic. */
    default byte[] hashUnmetered(byte[]... parts) {
        return hash(parts);
    }

    /** Returns the HMAC-SHA-256 of the concatenation of {@code parts}. */
    byte[] hmac(byte[] key, byte[]... parts);

    SigningKeyPair deriveSigningKeyPair(byte[] seed);

    byte[] sign(SigningKeyPair keyPair, byte[] message);

    boolean verify(byte[] publicKey, byte[] message, byte[] signature);

    /**
     * Runs {@code continuation} on this suite's thread, now or later. Before that, a host may run {@code verifier} on another thread, so that
     * the same calls of {@link #verify} cost the continuation nothing. {@code verifier} must use no mutable state but the suite that it gets.
     */
    default void prepareVerifications(Consumer<CryptoSuite> verifier, Runnable continuation) {
        continuation.run();
    }

    /** Returns an ephemeral key pair whose private key is drawn from {@code random}. */
    AgreementKeyPair generateAgreementKeyPair(RandomGenerator random);

    AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey);

    /** Returns the X25519 shared secret, or null if {@code peerPublicKey} has low order. */
    byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey);

    /** Encrypts with ChaCha20-Poly1305. As in Noise, the 12-byte nonce is 4 zero bytes and {@code nonce} in little-endian. */
    byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext);

    /** Reverses {@link #seal}, or returns null if {@code ciphertext} is not authentic. */
    byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext);

    /** XORs the ChaCha20 keystream into a range of {@code data}, in place. */
    void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length);

    /** Derives an independent 32-byte key from {@code secret} for the purpose that {@code label} names. */
    default byte[] deriveKey(byte[] secret, String label) {
        return hmac(secret, label.getBytes(StandardCharsets.UTF_8));
    }
}
