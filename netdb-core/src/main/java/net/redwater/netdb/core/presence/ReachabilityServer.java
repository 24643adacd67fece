package net.redwater.netdb.core.presence;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * A router's part in other routers' reachability tests. It forwards an order only for the proven address of its
 * sender, and dials only on the order of a floodfill whose address is proven, so a test cannot be aimed at a third
 * party (R13). It pings only the endpoint in a stored record, as its {@link RelayPool} does.
 */
final class ReachabilityServer {
    private static final int MAX_PENDING_REQUESTS = 16;

    /** A direct request needs only the encryption key and the endpoint of its target. */
    private static final RecordKey UNKNOWN_ROUTER_KEY = new RecordKey(0, 0, 0, 0);

    private final PresenceContext context;
    private final DialerPool dialers;
    private int pendingRequestCount;

    ReachabilityServer(PresenceContext context, Supplier<List<Contact>> relays) {
        this.context = context;
        dialers = new DialerPool(context.environment(), relays);
    }

    void registerHandlers(BiConsumer<RequestType, RequestHandler> registry) {
        registry.accept(RequestType.ADDRESS_QUERY, ReachabilityServer::handleAddressQuery);
        registry.accept(RequestType.DIAL_BACK_REQUEST, this::handleDialBackRequest);
        registry.accept(RequestType.DIAL_BACK_FORWARD, this::handleDialBackForward);
    }

    /** Answers the {@link EndpointMonitor} of routers whose records {@code recordFinder} has. */
    void handleEndpointCheck(IncomingRequest request, Function<RoutingKey, @Nullable SignedRecord> recordFinder) {
        request.requestUpload(upload -> {
            SignedRecord record = recordFinder.apply(RoutingKey.read(new ByteReader(upload)));
            RelayRecord relay = record == null
                    ? null
                    : RelayRecord.parse(record, context.environment().transport());
            if (relay == null) {
                request.refuse(new byte[0]);
                return;
            }
            sendOnBehalf(
                    request,
                    createPing(
                            relay.contact(),
                            RequestType.RELAY_PING.createWriter().toByteArray()),
                    response -> request.reply(
                            EndpointMonitor.encodeReply(!response.replies().isEmpty()
                                    || !response.refusals().isEmpty()),
                            null));
        });
    }

    private static Request createPing(Contact contact, byte[] payload) {
        return Request.createSingle(contact, payload, PresenceContext.ROUND_TRIP_TIMEOUT_MILLIS)
                .withPriority(Priority.FIRST_ATTEMPT);
    }

    private static void handleAddressQuery(IncomingRequest request) {
        ByteWriter writer = new ByteWriter();
        request.getSource().write(writer);
        request.reply(writer.toByteArray(), null);
    }

    private void handleDialBackRequest(IncomingRequest request) {
        request.requestUpload(upload -> {
            DialBackOrder order = DialBackOrder.decode(upload);
            Contact dialer = null;
            if (order.endpoint().equals(request.getSource())) {
                dialers.addTestedRouter(createContact(order));
                dialer = findDialer(order);
            }
            if (dialer == null) {
                request.refuse(new byte[0]);
                return;
            }
            DialBackOrder forwardedOrder = new DialBackOrder(
                    context.identity().key().getPosition(), order.endpoint(), order.encryptionKey(), order.nonce());
            // A silent dialer must not look like a firewall, so the reply waits for the dialer's.
            sendOnBehalf(
                    request,
                    forwardedOrder.createRequest(RequestType.DIAL_BACK_FORWARD, dialer),
                    response -> answerOrder(request, DialBackOrder.isAccepted(response)));
        });
    }

    private @Nullable Contact findDialer(DialBackOrder order) {
        if (order.floodfillPosition() == context.identity().key().getPosition()) {
            return dialers.selectDialer(contact -> !contact.endpoint().equals(order.endpoint())
                    && context.membership().getTable().findFloodfill(contact.getPosition()) == null);
        }
        Floodfill floodfill = context.membership().getTable().findFloodfill(order.floodfillPosition());
        return floodfill == null ? null : floodfill.contact();
    }

    private static Contact createContact(DialBackOrder order) {
        return new Contact(UNKNOWN_ROUTER_KEY, order.encryptionKey(), order.endpoint());
    }

    private void handleDialBackForward(IncomingRequest request) {
        request.requestUpload(upload -> {
            DialBackOrder order = DialBackOrder.decode(upload);
            Floodfill forwarder = context.membership().getTable().findFloodfill(order.floodfillPosition());
            if (forwarder == null || !request.isSentBy(forwarder.contact())) {
                request.refuse(new byte[0]);
                return;
            }
            byte[] payload = RequestType.DIAL_BACK
                    .createWriter()
                    .writeLong(order.nonce())
                    .toByteArray();
            sendOnBehalf(
                    request,
                    createPing(createContact(order), payload),
                    // A router that is too busy to read the nonce must not conclude that it is firewalled (O4).
                    response -> answerOrder(request, response.refusals().isEmpty()));
        });
    }

    private void sendOnBehalf(IncomingRequest incomingRequest, Request outgoingRequest, Consumer<Response> callback) {
        if (pendingRequestCount == MAX_PENDING_REQUESTS) {
            incomingRequest.refuse(new byte[0]);
            return;
        }
        pendingRequestCount++;
        context.channel().send(outgoingRequest, response -> {
            pendingRequestCount--;
            callback.accept(response);
        });
    }

    private static void answerOrder(IncomingRequest request, boolean accepted) {
        if (accepted) {
            request.reply(DialBackOrder.encodeAcceptance(), null);
        } else {
            request.refuse(new byte[0]);
        }
    }
}
