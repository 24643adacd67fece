package net.redwater.netdb.core.testing;

import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** A datagram as it was sent; {@code sentAtMillis} is monotonic time. */
public record Datagram(Endpoint source, Endpoint destination, byte[] bytes, long sentAtMillis) {
    public DatagramType getType() {
        return DatagramType.of(bytes);
    }
}
