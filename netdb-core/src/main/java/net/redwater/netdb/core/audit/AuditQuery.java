package net.redwater.netdb.core.audit;

import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.eviction.AuditFailure;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** An ordinary query to one floodfill, and the reply that passes. */
sealed interface AuditQuery {
    RoutingKey routingKey();

    byte[] encode();

    /** Returns why {@code reply}, which is no refusal, fails the audit, or null if it passes. */
    @Nullable
    AuditFailure findFailure(DirectoryReply reply);

    /** Returns why {@code target} has failed this query in {@code response}, or null if it has passed. */
    default @Nullable AuditFailure findFailure(Contact target, Response response) {
        for (Response.Reply reply : response.replies()) {
            if (reply.floodfill().equals(target)) {
                DirectoryReply decoded = DirectoryReply.decode(reply.payload());
                if (decoded instanceof DirectoryReply.Busy) {
                    return AuditFailure.OVERLOADED;
                }
                return decoded instanceof DirectoryReply.NotReady ? AuditFailure.NOT_READY : findFailure(decoded);
            }
        }
        return response.refusals().stream()
                        .anyMatch(refusal -> refusal.floodfill().equals(target))
                ? AuditFailure.OVERLOADED
                : AuditFailure.NO_REPLY;
    }

    /** A lookup. If it {@code expectsRecord}, an answer without any version fails. */
    record Lookup(RoutingKey routingKey, boolean expectsRecord) implements AuditQuery {
        @Override
        public byte[] encode() {
            return new LookupQuery(routingKey, VersionStamp.NONE).encode();
        }

        @Override
        public @Nullable AuditFailure findFailure(DirectoryReply reply) {
            if (!(reply instanceof DirectoryReply.Answer answer)) {
                return AuditFailure.NO_REPLY;
            }
            if (answer.groupMask() == 0) {
                return AuditFailure.NOT_READY;
            }
            if (!expectsRecord || !answer.stamp().equals(VersionStamp.NONE)) {
                return null;
            }
            return answer.servicesOnly() || answer.provisional() ? AuditFailure.NOT_READY : AuditFailure.RECORD_MISSING;
        }
    }

    /** A store of a record or a claim, which the target need not flood. */
    record Store(RoutingKey routingKey, SignedRecord record) implements AuditQuery {
        @Override
        public byte[] encode() {
            return new StoreQuery(routingKey, record.getStamp(), 0, StoreQuery.Delivery.UPLOAD_ONLY)
                    .encode(RequestType.STORE);
        }

        @Override
        public @Nullable AuditFailure findFailure(DirectoryReply reply) {
            if (reply instanceof DirectoryReply.Stored) {
                return null;
            }
            // Nobody else can sign a higher version. Other rejections may be for the clocks.
            return reply instanceof DirectoryReply.Rejected rejected && rejected.reason() != RejectionReason.ROLLED_BACK
                    ? AuditFailure.NOT_READY
                    : AuditFailure.NO_REPLY;
        }
    }
}
