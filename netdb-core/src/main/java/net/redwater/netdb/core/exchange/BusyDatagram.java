package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;

/** A BUSY: the cheapest refusal. It needs no key agreement, so only its query ID shows that it is from the target. */
record BusyDatagram(int queryId, int retryAfterMillis) {
    private static final int RETRY_AFTER_UNIT_MILLIS = 100;

    static BusyDatagram decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        BusyDatagram busy = new BusyDatagram(reader.readInt(), readRetryAfter(reader));
        reader.requireEnd();
        return busy;
    }

    static int readRetryAfter(ByteReader reader) {
        return reader.readU8() * RETRY_AFTER_UNIT_MILLIS;
    }

    static ByteWriter writeRetryAfter(ByteWriter writer, int retryAfterMillis) {
        return writer.writeU8(retryAfterMillis / RETRY_AFTER_UNIT_MILLIS);
    }

    byte[] encode() {
        ByteWriter writer = DatagramType.BUSY.createWriter(2 + Integer.BYTES).writeInt(queryId);
        return writeRetryAfter(writer, retryAfterMillis).toByteArray();
    }
}
