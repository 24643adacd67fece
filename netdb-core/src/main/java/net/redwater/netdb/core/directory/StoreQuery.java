package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Asks a replica to reply once it holds the version {@code stamp} durably. The record is the request's upload.
 *
 * @param workNonce the solution of a {@link ProofOfWork}, or 0 for none, which is not encoded
 */
public record StoreQuery(RoutingKey routingKey, VersionStamp stamp, long workNonce) {
    /**
     * How long after its query a confirmation counts toward a quorum (R4). A floodfill that may have lost data waits
     * this long before it reconciles, so that every store that counted its confirmation has finished (R7).
     */
    public static final int ATTEMPT_MILLIS = 3000;

    public StoreQuery(RoutingKey routingKey, VersionStamp stamp) {
        this(routingKey, stamp, 0);
    }

    public static StoreQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        StoreQuery query = new StoreQuery(
                RoutingKey.read(reader), VersionStamp.read(reader), reader.getRemaining() == 0 ? 0 : reader.readLong());
        reader.requireEnd();
        return query;
    }

    /** {@code type} is {@code STORE} from a publisher and {@code FLOOD} from another replica. */
    public byte[] encode(RequestType type) {
        ByteWriter writer = type.createWriter();
        routingKey.write(writer);
        stamp.write(writer);
        if (workNonce != 0) {
            writer.writeLong(workNonce);
        }
        return writer.toByteArray();
    }
}
