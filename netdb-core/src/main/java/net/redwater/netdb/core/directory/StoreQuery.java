package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Asks a replica to reply once it holds the record or the claim of {@code stamp} durably.
 *
 * @param workNonce the solution of a {@link ProofOfWork}, or 0 for none, which is not encoded
 * @param knownStamp the grant of a claim has the replica's record attached if that is newer
 */
public record StoreQuery(
        RoutingKey routingKey, VersionStamp stamp, long workNonce, Delivery delivery, VersionStamp knownStamp) {
    /**
     * How long after its query a confirmation counts toward a quorum (R4). A floodfill that may have lost data waits
     * this long before it reconciles, so that every store that counted its confirmation has finished (R7).
     */
    public static final int ATTEMPT_MILLIS = 3000;

    /** How long confirmations count if none of their replicas has served a catch-up in this time before its own (R4). */
    public static final int SLOW_ATTEMPT_MILLIS = 10_000;

    /** In the delivery byte: the known stamp follows. */
    private static final int KNOWN_STAMP_FLAG = 4;

    /** How a replica that lacks the version gets the record. */
    public enum Delivery {
        /** It asks for the request's upload, and floods it. */
        UPLOAD_AND_FLOOD(0),
        /** It waits for a flood. If none arrives, it continues as for {@link #UPLOAD_AND_FLOOD}. */
        AWAIT_FLOOD(1),
        /** It asks for the upload and does not flood it, because the sender serves every replica. */
        UPLOAD_ONLY(2);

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
        this(routingKey, stamp, workNonce, Delivery.UPLOAD_AND_FLOOD);
    }

    public StoreQuery(RoutingKey routingKey, VersionStamp stamp, long workNonce, Delivery delivery) {
        this(routingKey, stamp, workNonce, delivery, VersionStamp.NONE);
    }

    public static StoreQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        RoutingKey routingKey = RoutingKey.read(reader);
        VersionStamp stamp = VersionStamp.read(reader);
        int flags = reader.readU8();
        int deliveryCode = flags & ~KNOWN_STAMP_FLAG;
        if (deliveryCode > Delivery.UPLOAD_ONLY.code) {
            throw new MalformedMessageException(
                    "delivery is " + deliveryCode + ", expected at most " + Delivery.UPLOAD_ONLY.code);
        }
        VersionStamp knownStamp = flags == deliveryCode ? VersionStamp.NONE : VersionStamp.read(reader);
        long workNonce = reader.getRemaining() == 0 ? 0 : reader.readLong();
        reader.requireEnd();
        return new StoreQuery(routingKey, stamp, workNonce, Delivery.values()[deliveryCode], knownStamp);
    }

    public StoreQuery withDelivery(Delivery newDelivery) {
        return new StoreQuery(routingKey, stamp, workNonce, newDelivery, knownStamp);
    }

    public StoreQuery withKnownStamp(VersionStamp newKnownStamp) {
        return new StoreQuery(routingKey, stamp, workNonce, delivery, newKnownStamp);
    }

    public boolean isClaim() {
        return stamp.rank().isClaim();
    }

    /** Returns the routing key of the service's record, also for a claim. */
    public RoutingKey getRecordKey() {
        return isClaim() ? routingKey.toggleClaimBit() : routingKey;
    }

    public boolean requestsFlood() {
        return delivery == Delivery.UPLOAD_AND_FLOOD || delivery == Delivery.AWAIT_FLOOD;
    }

    /** {@code type} is {@code STORE} from a publisher and {@code FLOOD} from another replica. */
    public byte[] encode(RequestType type) {
        ByteWriter writer = type.createWriter();
        routingKey.write(writer);
        stamp.write(writer);
        if (knownStamp.equals(VersionStamp.NONE)) {
            writer.writeU8(delivery.code);
        } else {
            knownStamp.write(writer.writeU8(delivery.code | KNOWN_STAMP_FLAG));
        }
        if (workNonce != 0) {
            writer.writeLong(workNonce);
        }
        return writer.toByteArray();
    }
}
