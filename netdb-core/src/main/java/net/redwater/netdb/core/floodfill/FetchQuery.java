package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** Asks a peer for records. The attachment has one sized record, or an empty one, for each of the first keys that fit. */
record FetchQuery(long requesterPosition, List<RoutingKey> routingKeys) {
    static final int MAX_KEY_COUNT = 16;

    /** In place of the seconds left of a record's retention: it is a retirement. */
    static final long RETIREMENT_SECONDS = 0xffffffffL;

    static FetchQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        long requesterPosition = reader.readLong();
        List<RoutingKey> routingKeys = new ArrayList<>();
        for (int count = reader.readBoundedU8("key count", MAX_KEY_COUNT); count > 0; count--) {
            routingKeys.add(RoutingKey.read(reader));
        }
        reader.requireEnd();
        return new FetchQuery(requesterPosition, routingKeys);
    }

    byte[] encode() {
        ByteWriter writer =
                RequestType.FETCH.createWriter().writeLong(requesterPosition).writeU8(routingKeys.size());
        routingKeys.forEach(routingKey -> routingKey.write(writer));
        return writer.toByteArray();
    }
}
