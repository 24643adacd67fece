package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Asks a peer to list, in key order, the versions it holds in {@code range} that the requester may lack.
 *
 * @param peerRange the peer's range in the requester's table; {@code digests} cover its intersection with {@code range}
 * @param wallTimeMillis the requester's time, by which both sides leave out obsolete records
 * @param cursor the last routing key of the previous page
 */
record ReconcileQuery(
        long requesterPosition,
        ReplicaRange range,
        ReplicaRange peerRange,
        long wallTimeMillis,
        long salt,
        BucketDigests digests,
        RoutingKey cursor) {
    /** A shorter page is the last. */
    static final int PAGE_SIZE = Request.MAX_BLOB_BYTES / StampedKey.BYTES;

    static ReconcileQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        ReconcileQuery query = new ReconcileQuery(
                reader.readLong(),
                ReplicaRange.read(reader),
                ReplicaRange.read(reader),
                reader.readLong(),
                reader.readLong(),
                BucketDigests.read(reader),
                RoutingKey.read(reader));
        reader.requireEnd();
        return query;
    }

    byte[] encode() {
        ByteWriter writer = RequestType.RECONCILE.createWriter().writeLong(requesterPosition);
        range.write(writer);
        peerRange.write(writer);
        digests.write(writer.writeLong(wallTimeMillis).writeLong(salt));
        cursor.write(writer);
        return writer.toByteArray();
    }
}
