package net.redwater.netdb.core.membership.admission;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** {@code GET_AGE}, which asks floodfills for the earliest opt-in time that they know of a router key. */
final class AgeQuery {
    static final int MAX_PEER_COUNT = 15;

    /** The reply of a floodfill that does not know the key. It is later than any opt-in time. */
    private static final long UNKNOWN_TIME_MILLIS = Long.MAX_VALUE;

    private AgeQuery() {}

    /** {@code callback} gets one time for each of 1 to 15 {@code peers} that has replied. */
    static void sendQuery(
            MembershipContext context, List<Contact> peers, RecordKey routerKey, Consumer<List<Long>> callback) {
        context.sendToAll(
                peers,
                MembershipMessage.GET_AGE
                        .createWriter()
                        .writeBytes(routerKey.toByteArray())
                        .toByteArray(),
                peers.size(),
                MembershipContext.TIMEOUT_MILLIS,
                Priority.UPKEEP,
                response -> callback.accept(response.replies().stream()
                        .filter(reply -> reply.payload().length == Long.BYTES)
                        .map(reply -> new ByteReader(reply.payload()).readLong())
                        .toList()));
    }

    static void sendReply(IncomingRequest request, OptionalLong optInMillis) {
        request.reply(
                new ByteWriter(Long.BYTES)
                        .writeLong(optInMillis.orElse(UNKNOWN_TIME_MILLIS))
                        .toByteArray(),
                null);
    }
}
