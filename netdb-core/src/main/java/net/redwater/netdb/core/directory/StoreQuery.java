package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica to reply once it holds the version {@code stamp} durably.
 *
 * @param workNonce the solution of a {@link ProofOfWork}, or 0 for none, which is not encoded
 * @param inlineRecord the encoded record if {@code delivery} is {@code INLINE}, and otherwise null
 */
public record StoreQuery(
        RoutingKey routingKey, VersionStamp stamp, long workNonce, Delivery delivery, byte @Nullable [] inlineRecord) {
    /**
     * How long after its query a confirmation counts toward a quorum (R4). A floodfill that may have lost data waits
     * this long before it reconciles, so that every store that counted its confirmation has finished (R7).
     */
    public static final int ATTEMPT_MILLIS = 3000;

    /** What a query's payload of 1,024 bytes leaves for the record. */
    public static final int MAX_INLINE_RECORD_BYTES = 980;

    /** How a replica that lacks the version gets the record. */
    public enum Delivery {
        /** It asks for the request's upload, and floods it. */
        UPLOAD_AND_FLOOD(0),
        /** It waits for a flood. If none arrives, it continues as for {@link #UPLOAD_AND_FLOOD}. */
        AWAIT_FLOOD(1),
        /** It asks for the upload and does not flood it, because the sender serves every replica. */
        UPLOAD_ONLY(2),
        /** The query, which must be a flood, contains the record. */
        INLINE(3);

        private final int code;

        Delivery(int code) {
            this.code = code;
        }
    }

    /** Creates a query without a proof of work, whose record is uploaded and flooded. */
    public StoreQuery(RoutingKey routingKey, VersionStamp stamp) {
        this(routingKey, stamp, 0);
    }

    public StoreQuery(RoutingKey routingKey, VersionStamp stamp, long workNonce) {
        this(routingKey, stamp, workNonce, Delivery.UPLOAD_AND_FLOOD, null);
    }

    public static StoreQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        RoutingKey routingKey = RoutingKey.read(reader);
        VersionStamp stamp = VersionStamp.read(reader);
        // An upload validates its sender's address, which a publisher must not be able to avoid.
        Delivery maxDelivery = RequestType.of(payload) == RequestType.FLOOD ? Delivery.INLINE : Delivery.UPLOAD_ONLY;
        Delivery delivery = Delivery.values()[reader.readBoundedU8("delivery", maxDelivery.code)];
        byte[] inlineRecord = delivery == Delivery.INLINE ? reader.readSizedBytes() : null;
        long workNonce = reader.getRemaining() == 0 ? 0 : reader.readLong();
        reader.requireEnd();
        return new StoreQuery(routingKey, stamp, workNonce, delivery, inlineRecord);
    }

    /** Returns this query with {@code uploadDelivery}, which is not {@code INLINE}. */
    public StoreQuery withDelivery(Delivery uploadDelivery) {
        return new StoreQuery(routingKey, stamp, workNonce, uploadDelivery, null);
    }

    public StoreQuery withInlineRecord(byte[] record) {
        return new StoreQuery(routingKey, stamp, workNonce, Delivery.INLINE, record);
    }

    public boolean requestsFlood() {
        return delivery == Delivery.UPLOAD_AND_FLOOD || delivery == Delivery.AWAIT_FLOOD;
    }

    /** {@code type} is {@code STORE} from a publisher and {@code FLOOD} from another replica. */
    public byte[] encode(RequestType type) {
        ByteWriter writer = type.createWriter();
        routingKey.write(writer);
        stamp.write(writer);
        writer.writeU8(delivery.code);
        if (inlineRecord != null) {
            writer.writeSizedBytes(inlineRecord);
        }
        if (workNonce != 0) {
            writer.writeLong(workNonce);
        }
        return writer.toByteArray();
    }
}
