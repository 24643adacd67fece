package net.redwater.netdb.core.routing;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** Where a key's record is stored during one epoch: the first 128 bits of SHA-256(network ID, key, epoch). */
public record RoutingKey(long position, long suffix) implements Comparable<RoutingKey> {
    public static final int BYTES = 16;
    public static final RoutingKey MIN = new RoutingKey(0, 0);

    public static RoutingKey derive(CryptoSuite crypto, long networkId, RecordKey key, long epoch) {
        ByteWriter input = new ByteWriter(2 * Long.BYTES + RecordKey.BYTES).writeLong(networkId);
        key.write(input);
        return read(new ByteReader(crypto.hash(input.writeLong(epoch).toByteArray())));
    }

    public static RoutingKey read(ByteReader reader) {
        return new RoutingKey(reader.readLong(), reader.readLong());
    }

    /** Converts between the key of a service's record and that of its claims. Both have the same position, and so the same replicas. */
    public RoutingKey toggleClaimBit() {
        return new RoutingKey(position, suffix ^ 1);
    }

    public void write(ByteWriter writer) {
        writer.writeLong(position).writeLong(suffix);
    }

    public byte[] toByteArray() {
        ByteWriter writer = new ByteWriter(BYTES);
        write(writer);
        return writer.toByteArray();
    }

    @Override
    public int compareTo(RoutingKey other) {
        return position != other.position
                ? Long.compareUnsigned(position, other.position)
                : Long.compareUnsigned(suffix, other.suffix);
    }
}
