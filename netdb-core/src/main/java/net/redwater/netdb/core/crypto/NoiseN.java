package net.redwater.netdb.core.crypto;

import org.jspecify.annotations.Nullable;

/**
 * The one-way handshake {@code Noise_N_25519_ChaChaPoly_SHA256} to one responder. The ephemeral key is passed apart from
 * the ciphertext, because the messages of one request share it. An instance serves any number of handshakes.
 */
public final class NoiseN {
    private final byte[] responderPublicKey;
    private final NoiseState initialState;

    /**
     * A completed handshake.
     *
     * @param output the ciphertext after sealing, or the payload after opening
     * @param replyKey the final chaining key. It is independent of the key that encrypted the payload, and has no other
     *     use because {@code Split()} is never called, which halves the HMACs of a handshake.
     */
    public record Result(byte[] output, byte[] replyKey, byte[] handshakeHash) {}

    public NoiseN(CryptoSuite crypto, byte[] prologue, byte[] responderPublicKey) {
        this.responderPublicKey = responderPublicKey;
        initialState = NoiseState.initialize(crypto, "N", prologue, responderPublicKey);
    }

    /** Returns null if the responder's key has low order. */
    public @Nullable Result seal(AgreementKeyPair ephemeral, byte[] payload) {
        return createResult(initialState.encryptPayload(ephemeral, responderPublicKey, payload));
    }

    /** Returns null if {@code ciphertext} is not authentic. */
    public @Nullable Result open(AgreementKeyPair staticKeyPair, byte[] ephemeralKey, byte[] ciphertext) {
        return createResult(initialState.decryptPayload(staticKeyPair, ephemeralKey, ciphertext));
    }

    private static @Nullable Result createResult(NoiseState.@Nullable Step step) {
        return step == null
                ? null
                : new Result(
                        step.output(), step.state().chainingKey(), step.state().handshakeHash());
    }
}
