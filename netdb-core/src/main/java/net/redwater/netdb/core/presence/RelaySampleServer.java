package net.redwater.netdb.core.presence;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.directory.RelaySamples;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.RequestType;

/** Serves random signed records from this floodfill's {@link RelayPool}, and answers the pings of other pools. */
final class RelaySampleServer {

    private final RandomGenerator random;
    private final RelayPool pool;
    private final byte[] routerKey;

    RelaySampleServer(PresenceContext context, Supplier<Collection<SignedRecord>> storedRecords) {
        random = context.environment().random();
        routerKey = context.identity().key().toByteArray();
        pool = new RelayPool(context, storedRecords);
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
        registry.accept(RequestType.RELAY_PING, request -> request.reply(routerKey, null));
    }

    private void handleSampleQuery(IncomingRequest request) {
        int recordCount = RelaySamples.decodeQuery(request.getPayload());
        List<RelayRecord> relays = pool.findRelays();
        if (relays == null) {
            request.refuse(RelaySamples.encodeReply(false));
        } else {
            request.reply(
                    RelaySamples.encodeReply(true),
                    RelaySamples.encodeRelays(RandomSelection.selectElements(random, relays, recordCount)));
        }
    }
}
