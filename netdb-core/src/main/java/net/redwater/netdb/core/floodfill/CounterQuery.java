package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Asks a floodfill to store the sender's write counter. The reply is the {@link WriteToken} that it remembered before.
 *
 * @param token {@link WriteToken#NONE} if the sender has not written since its start, and only asks
 */
record CounterQuery(long requesterPosition, WriteToken token) {
    static CounterQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        CounterQuery query = new CounterQuery(reader.readLong(), WriteToken.read(reader));
        reader.requireEnd();
        return query;
    }

    byte[] encode() {
        ByteWriter writer = RequestType.WRITE_COUNT.createWriter().writeLong(requesterPosition);
        token.write(writer);
        return writer.toByteArray();
    }
}
