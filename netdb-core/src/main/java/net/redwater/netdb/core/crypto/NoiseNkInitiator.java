package net.redwater.netdb.core.crypto;

import org.jspecify.annotations.Nullable;

/** The anonymous side of one {@code Noise_NK_25519_ChaChaPoly_SHA256} handshake. */
public final class NoiseNkInitiator {
    private final byte[] responderPublicKey;
    private final AgreementKeyPair ephemeral;
    private NoiseState state;
    private @Nullable SessionKeys sessionKeys;

    public NoiseNkInitiator(
            CryptoSuite crypto, byte[] prologue, byte[] responderPublicKey, AgreementKeyPair ephemeral) {
        this.responderPublicKey = responderPublicKey;
        this.ephemeral = ephemeral;
        state = NoiseState.initialize(crypto, "NK", prologue, responderPublicKey);
    }

    /** Returns the message {@code -> e, es}, or null if the responder's key has low order. Call it once. */
    public byte @Nullable [] writeRequest(byte[] payload) {
        NoiseState.Step step = state.encryptPayload(ephemeral, responderPublicKey, payload);
        if (step == null) {
            return null;
        }
        state = step.state();
        return new HandshakeMessage(ephemeral.getPublicKey(), step.output()).encode();
    }

    /** Returns the payload of {@code <- e, ee}, or null, with the state unchanged, if it is not authentic. */
    public byte @Nullable [] readResponse(byte[] message) {
        HandshakeMessage response = HandshakeMessage.decode(message);
        if (response == null) {
            return null;
        }
        NoiseState.Step step = state.decryptPayload(ephemeral, response.ephemeralKey(), response.ciphertext());
        if (step == null) {
            return null;
        }
        sessionKeys = step.state().split();
        return step.output();
    }

    public SessionKeys getSessionKeys() {
        if (sessionKeys == null) {
            throw new IllegalStateException("getSessionKeys requires a successful readResponse");
        }
        return sessionKeys;
    }
}
