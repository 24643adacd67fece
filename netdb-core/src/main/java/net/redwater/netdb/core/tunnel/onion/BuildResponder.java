package net.redwater.netdb.core.tunnel.onion;

import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.NoiseNkResponder;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** One relay's side of a build. */
public final class BuildResponder {
    private final Environment environment;
    private final NoiseNkResponder handshake;
    private final byte[] requestRecords;
    private final HopInstruction instruction;
    private final byte[] layerKey;

    /** Decrypts this relay's record, or throws {@link MalformedMessageException}. */
    public BuildResponder(
            Environment environment, NetworkParameters parameters, AgreementKeyPair staticKeys, byte[] requestRecords) {
        this.environment = environment;
        this.requestRecords = requestRecords;
        handshake = new NoiseNkResponder(environment.crypto(), parameters.createNoisePrologue(), staticKeys);
        byte[] payload = handshake.readRequest(BuildLayer.REQUEST.getFirstRecord(requestRecords));
        if (payload == null) {
            throw new MalformedMessageException("the first build record is not encrypted to this router");
        }
        instruction = HopInstruction.decode(payload);
        layerKey = instruction.deriveLayerKey(environment.crypto());
    }

    public HopInstruction getInstruction() {
        return instruction;
    }

    /** Returns the request records for the next hop. */
    public byte[] createNextRequest() {
        return BuildLayer.REQUEST.removeLayer(environment.crypto(), layerKey, requestRecords);
    }

    /**
     * Returns the reply records for the previous hop. {@code nextReplyRecords} is empty on the last relay. Any other
     * wrong size is padded or truncated likewise, and the origin then rejects the reply.
     */
    public byte[] createReply(byte[] nextReplyRecords) {
        CryptoSuite crypto = environment.crypto();
        byte[] record = handshake.writeResponse(crypto.generateAgreementKeyPair(environment.random()), new byte[0]);
        return BuildLayer.REPLY.addLayer(crypto, layerKey, record, nextReplyRecords);
    }

    /** Returns the cipher of this hop. Must be called after {@link #createReply}. */
    public RelayCipher createCipher() {
        return new RelayCipher(environment.crypto(), handshake.getSessionKeys());
    }
}
