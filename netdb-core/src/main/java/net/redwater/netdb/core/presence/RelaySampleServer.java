package net.redwater.netdb.core.presence;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** Serves random signed records from this floodfill's {@link RelayPool}, and answers the pings of other pools. */
final class RelaySampleServer {
    /** How many records of the largest sampled size fit in one attachment. */
    static final int MAX_RECORD_COUNT = Request.MAX_BLOB_BYTES / (Short.BYTES + RelayRecord.MAX_BYTES);

    private final RandomGenerator random;
    private final RelayPool pool;

    RelaySampleServer(PresenceContext context, Supplier<Collection<SignedRecord>> storedRecords) {
        random = context.environment().random();
        pool = new RelayPool(context, storedRecords);
    }

    static byte[] encodeQuery(int recordCount) {
        return RequestType.RELAY_SAMPLE.createWriter().writeU8(recordCount).toByteArray();
    }

    /** Returns whether the floodfill's pool was ready. */
    static boolean isServed(Response.Reply reply) {
        return Arrays.equals(reply.payload(), encodeReply(true));
    }

    /** Returns the relays of the pool, or none while it is not ready. */
    List<Contact> getRelays() {
        List<RelayRecord> relays = pool.findRelays();
        return relays == null
                ? List.of()
                : relays.stream().map(RelayRecord::contact).toList();
    }

    void registerHandlers(BiConsumer<RequestType, RequestHandler> registry) {
        registry.accept(RequestType.RELAY_SAMPLE, this::handleSampleQuery);
        registry.accept(RequestType.RELAY_PING, request -> request.reply(new byte[0], null));
    }

    private void handleSampleQuery(IncomingRequest request) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        int recordCount = reader.readBoundedU8("record count", MAX_RECORD_COUNT);
        reader.requireEnd();
        List<RelayRecord> relays = pool.findRelays();
        if (relays == null) {
            request.refuse(encodeReply(false));
            return;
        }
        ByteWriter sample = new ByteWriter();
        for (RelayRecord relay : RandomSelection.selectElements(random, relays, recordCount)) {
            sample.writeSizedBytes(relay.signedRecord().getBytes());
        }
        request.reply(encodeReply(true), sample.toByteArray());
    }

    private static byte[] encodeReply(boolean served) {
        return new ByteWriter(1).writeBoolean(served).toByteArray();
    }
}
