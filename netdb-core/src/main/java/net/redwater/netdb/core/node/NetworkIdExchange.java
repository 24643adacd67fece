package net.redwater.netdb.core.node;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.OptionalLong;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Tells a router that gets no replies which network a floodfill belongs to. A query for another network cannot be decrypted, so it is
 * ignored like any other garbage. This request needs only the floodfill's key. The reply is unauthenticated, and serves only a diagnosis.
 */
public final class NetworkIdExchange {
    private static final byte[] LABEL = "netdb network id".getBytes(StandardCharsets.US_ASCII);
    private static final int NONCE_BYTES = 16;
    private static final int REPLY_BYTES = 1 + NONCE_BYTES + Long.BYTES;
    private static final double REPLIES_PER_MILLISECOND = 0.02;
    private static final int MAX_BURST_COUNT = 20;

    private final Environment environment;
    private final byte[] encryptionKey;
    private final long networkId;
    private final LeakyBucket recentReplies;

    NetworkIdExchange(Environment environment, byte[] encryptionKey, long networkId) {
        this.environment = environment;
        this.encryptionKey = encryptionKey;
        this.networkId = networkId;
        recentReplies =
                new LeakyBucket(REPLIES_PER_MILLISECOND, environment.clock().getMonotonicMillis());
    }

    /** Returns a request to the floodfill with {@code encryptionKey}. It is larger than the reply. */
    public static byte[] createRequest(Environment environment, byte[] encryptionKey) {
        byte[] nonce = environment.generateRandomBytes(NONCE_BYTES);
        return DatagramType.NETWORK_ID_REQUEST
                .createWriter(1 + NONCE_BYTES + CryptoSuite.HASH_BYTES)
                .writeBytes(nonce)
                .writeBytes(environment.crypto().hash(LABEL, encryptionKey, nonce))
                .toByteArray();
    }

    /** Returns the network ID, or nothing if {@code datagram} is no reply to {@code request}. */
    public static OptionalLong decodeReply(byte[] request, byte[] datagram) {
        return datagram.length == REPLY_BYTES
                        && DatagramType.find(datagram) == DatagramType.NETWORK_ID_REPLY
                        && Arrays.equals(request, 1, 1 + NONCE_BYTES, datagram, 1, 1 + NONCE_BYTES)
                ? OptionalLong.of(
                        DatagramType.createReader(datagram).skip(NONCE_BYTES).readLong())
                : OptionalLong.empty();
    }

    void handleRequest(Endpoint source, byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        byte[] nonce = reader.readBytes(NONCE_BYTES);
        byte[] proof = reader.readBytes(CryptoSuite.HASH_BYTES);
        if (MessageDigest.isEqual(proof, environment.crypto().hash(LABEL, encryptionKey, nonce))
                && recentReplies.addWithinCapacity(
                        1, MAX_BURST_COUNT, environment.clock().getMonotonicMillis())) {
            byte[] reply = DatagramType.NETWORK_ID_REPLY
                    .createWriter(REPLY_BYTES)
                    .writeBytes(nonce)
                    .writeLong(networkId)
                    .toByteArray();
            environment.transport().send(source, reply);
        }
    }
}
