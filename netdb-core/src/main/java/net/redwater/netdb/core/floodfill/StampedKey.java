package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** One entry of a reconciliation listing: the version that a replica holds under a routing key. */
record StampedKey(RoutingKey routingKey, VersionStamp stamp) {
    static final int MAX_BYTES = RoutingKey.BYTES + VersionStamp.MAX_BYTES;

    static StampedKey read(ByteReader reader) {
        return new StampedKey(RoutingKey.read(reader), VersionStamp.read(reader));
    }

    void write(ByteWriter writer) {
        routingKey.write(writer);
        stamp.write(writer);
    }
}
