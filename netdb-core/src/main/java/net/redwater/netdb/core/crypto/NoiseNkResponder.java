package net.redwater.netdb.core.crypto;

import org.jspecify.annotations.Nullable;

/** The authenticated side of one {@code Noise_NK_25519_ChaChaPoly_SHA256} handshake. */
public final class NoiseNkResponder {
    private final AgreementKeyPair staticKeyPair;
    private NoiseState state;
    private byte @Nullable [] initiatorEphemeralKey;
    private @Nullable SessionKeys sessionKeys;

    public NoiseNkResponder(CryptoSuite crypto, byte[] prologue, AgreementKeyPair staticKeyPair) {
        this.staticKeyPair = staticKeyPair;
        state = NoiseState.initialize(crypto, "NK", prologue, staticKeyPair.getPublicKey());
    }

    /** Returns the payload of {@code -> e, es}, or null, with the state unchanged, if it is not authentic. */
    public byte @Nullable [] readRequest(byte[] message) {
        HandshakeMessage request = HandshakeMessage.decode(message);
        if (request == null) {
            return null;
        }
        NoiseState.Step step = state.decryptPayload(staticKeyPair, request.ephemeralKey(), request.ciphertext());
        if (step == null) {
            return null;
        }
        state = step.state();
        initiatorEphemeralKey = request.ephemeralKey();
        return step.output();
    }

    /** Returns the message {@code <- e, ee}. */
    public byte[] writeResponse(AgreementKeyPair ephemeral, byte[] payload) {
        // readRequest has refused an initiator key of low order, so encryption cannot fail after it.
        NoiseState.Step step =
                initiatorEphemeralKey == null ? null : state.encryptPayload(ephemeral, initiatorEphemeralKey, payload);
        if (step == null) {
            throw new IllegalStateException("writeResponse requires a successful readRequest");
        }
        sessionKeys = step.state().split();
        return new HandshakeMessage(ephemeral.getPublicKey(), step.output()).encode();
    }

    public SessionKeys getSessionKeys() {
        if (sessionKeys == null) {
            throw new IllegalStateException("getSessionKeys requires writeResponse");
        }
        return sessionKeys;
    }
}
