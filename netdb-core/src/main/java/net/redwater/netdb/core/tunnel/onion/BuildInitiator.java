package net.redwater.netdb.core.tunnel.onion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.NoiseNkInitiator;
import net.redwater.netdb.core.crypto.SessionKeys;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** The origin's side of a build: one Noise NK handshake per relay, nested into a single round trip. */
public final class BuildInitiator {
    private final CryptoSuite crypto;
    private final Deque<Hop> hops = new ArrayDeque<>(TunnelLimits.RELAY_COUNT);
    private byte[] requestRecords = new byte[0];
    private byte[] linkSecret;

    private record Hop(NoiseNkInitiator handshake, byte[] layerKey) {}

    private BuildInitiator(Environment environment) {
        crypto = environment.crypto();
        linkSecret = environment.generateRandomBytes(HopInstruction.SECRET_BYTES);
    }

    /** Prepares a build along {@code path}, or returns null if a relay's encryption key has low order. */
    public static @Nullable BuildInitiator create(
            Environment environment, NetworkParameters parameters, List<Contact> path) {
        BuildInitiator initiator = new BuildInitiator(environment);
        Endpoint nextHop = null;
        for (int index = path.size() - 1; index >= 0; index--) {
            if (!initiator.prependHop(environment, parameters, path.get(index), nextHop)) {
                return null;
            }
            nextHop = path.get(index).endpoint();
        }
        return initiator;
    }

    public byte[] getRequestRecords() {
        return requestRecords;
    }

    /** Returns the secret of the link to the first hop. */
    public byte[] getLinkSecret() {
        return linkSecret;
    }

    /** Returns the tunnel's cipher, or null if a relay's record is not authentic. Must be called at most once. */
    public @Nullable OriginCipher readReply(byte[] replyRecords) {
        List<SessionKeys> hopKeys = new ArrayList<>(hops.size());
        byte[] records = replyRecords;
        for (Hop hop : hops) {
            if (hop.handshake().readResponse(BuildLayer.REPLY.getFirstRecord(records)) == null) {
                return null;
            }
            hopKeys.add(hop.handshake().getSessionKeys());
            records = BuildLayer.REPLY.removeLayer(crypto, hop.layerKey(), records);
        }
        return new OriginCipher(crypto, hopKeys);
    }

    private boolean prependHop(
            Environment environment, NetworkParameters parameters, Contact relay, @Nullable Endpoint nextHop) {
        HopInstruction instruction = new HopInstruction(
                HopInstruction.computePeriod(parameters, environment.clock().getWallTimeMillis()),
                environment.generateRandomBytes(HopInstruction.SECRET_BYTES),
                linkSecret,
                nextHop);
        NoiseNkInitiator handshake = new NoiseNkInitiator(
                crypto,
                parameters.createNoisePrologue(),
                relay.encryptionKey(),
                crypto.generateAgreementKeyPair(environment.random()));
        byte[] record = handshake.writeRequest(instruction.encode());
        if (record == null) {
            return false;
        }
        byte[] layerKey = instruction.deriveLayerKey(crypto);
        hops.addFirst(new Hop(handshake, layerKey));
        requestRecords = BuildLayer.REQUEST.addLayer(crypto, layerKey, record, requestRecords);
        linkSecret = instruction.inboundSecret();
        return true;
    }
}
