package net.redwater.netdb.core.directory;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The price of a store under pressure, in leading zero bits of a hash. The routing key binds the work to one key and
 * epoch, and the stamp to one record. It is not bound to a floodfill, so one solution pays every replica.
 */
public final class ProofOfWork {
    /** The highest price that a floodfill asks and a publisher pays: about 4 million hashes. */
    public static final int MAX_BITS = 22;

    private static final byte[] LABEL = "netdb work".getBytes(StandardCharsets.US_ASCII);

    private final CryptoSuite crypto;
    private final ByteBuffer input;

    public ProofOfWork(CryptoSuite crypto, RoutingKey routingKey, VersionStamp stamp) {
        this.crypto = crypto;
        ByteWriter writer = new ByteWriter().writeBytes(LABEL);
        routingKey.write(writer);
        stamp.write(writer);
        input = ByteBuffer.wrap(writer.writeLong(0).toByteArray());
    }

    /** Returns the price that {@code query} pays. */
    public static int countBits(CryptoSuite crypto, StoreQuery query) {
        return new ProofOfWork(crypto, query.routingKey(), query.stamp()).countBits(query.workNonce());
    }

    /** Returns the price that {@code nonce} pays. */
    public int countBits(long nonce) {
        input.putLong(input.capacity() - Long.BYTES, nonce);
        return nonce == 0
                ? 0
                : Long.numberOfLeadingZeros(
                        ByteBuffer.wrap(crypto.hash(input.array())).getLong());
    }
}
