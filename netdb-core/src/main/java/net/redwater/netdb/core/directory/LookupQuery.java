package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** Asks a replica which version it holds. The record is attached only if it is newer than {@code knownStamp}. */
public record LookupQuery(RoutingKey routingKey, VersionStamp knownStamp) {
    public static LookupQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        LookupQuery query = new LookupQuery(
                RoutingKey.read(reader), reader.getRemaining() == 0 ? VersionStamp.NONE : VersionStamp.read(reader));
        reader.requireEnd();
        return query;
    }

    public byte[] encode() {
        ByteWriter writer = RequestType.LOOKUP.createWriter();
        routingKey.write(writer);
        if (!knownStamp.equals(VersionStamp.NONE)) {
            knownStamp.write(writer);
        }
        return writer.toByteArray();
    }
}
