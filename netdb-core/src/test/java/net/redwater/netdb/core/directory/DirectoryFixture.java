package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.ClientFactory;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.floodfill.FloodfillServer;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.hosting.PublisherFactory;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.ReadyMembership;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.tunnel.QuantileRange;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.RequestType;

/** Floodfills with a fixed table, and a client router whose tunnels are direct channels with different names. */
final class DirectoryFixture {
    /** A tunnel of this name loses every request. */
    static final int SILENT_TUNNEL_NAME = 99;

    static final int MAX_RECORD_COUNT = 300;
    private static final int RELAY_ATTACHMENT_LIMIT = 4;

    final TestRecords records = new TestRecords("service");
    final InMemoryNetwork network = new InMemoryNetwork(1, records.crypto);

    /** The wall time of the only rotation. */
    long rotationMillis = Long.MAX_VALUE;

    final NetworkDefinition definition = new NetworkDefinition(
            TestRecords.PARAMETERS,
            (key, wallTimeMillis) -> wallTimeMillis < rotationMillis ? 0 : 1,
            List.of(),
            List.of());
    final RoutingKey routingKey =
            definition.getRoutingKey(records.crypto, records.service.address().key(), 0);
    final AtomicBoolean tunnelsRefusing = new AtomicBoolean();
    final Router clientRouter = new Router();
    final Map<Contact, Router> floodfills = new LinkedHashMap<>();
    FloodfillTable table;
    private final List<FloodfillTable> retiredTables = new ArrayList<>();

    DirectoryFixture(int floodfillCount) {
        network.setDelayMillis(10);
        List<Floodfill> members = new ArrayList<>();
        for (int index = 0; index < floodfillCount; index++) {
            Router router = new Router();
            floodfills.put(router.contact, router);
            members.add(new Floodfill(router.contact, index));
        }
        table = FloodfillTable.of(members);
        floodfills.values().forEach(Router::restart);
        clientRouter.restart();
        advanceTime(4000);
    }

    void assertFound(long expectedTunnelId, boolean expectedConfirmed) {
        assertThat(lookup()).isInstanceOfSatisfying(OperationResult.Found.class, found -> {
            assertThat(found.body()).isEqualTo(TestRecords.createBody(expectedTunnelId));
            assertThat(found.confirmed()).isEqualTo(expectedConfirmed);
        });
    }

    void advanceTime(long millis) {
        network.getScheduler().advanceTime(millis);
    }

    List<Router> getClosest() {
        return table.getReplicas(routingKey).closest().stream()
                .map(floodfills::get)
                .toList();
    }

    void removeFloodfills(List<Router> removed) {
        removed.forEach(router -> floodfills.remove(router.contact).host.crashProcess());
        retiredTables.add(table);
        table = FloodfillTable.of(table.getFloodfills().stream()
                .filter(member -> floodfills.containsKey(member.contact()))
                .toList());
        floodfills.values().forEach(router -> router.listener.run());
    }

    OperationResult publish(long tunnelId) {
        return publish(clientRouter.createPublisher(), tunnelId);
    }

    OperationResult publish(Publisher publisher, long tunnelId) {
        return awaitResult(callback -> publisher.publish(TestRecords.createBody(tunnelId), callback));
    }

    OperationResult lookup() {
        return awaitResult(callback ->
                clientRouter.factory.createClient("reader", clientRouter).lookup(records.service.address(), callback));
    }

    DirectoryReply store(Router floodfill, RoutingKey key, SignedRecord record) {
        return query(floodfill, new StoreQuery(key, record.getStamp()).encode(RequestType.STORE), record.getBytes());
    }

    DirectoryReply query(Router floodfill) {
        return query(floodfill, routingKey);
    }

    DirectoryReply query(Router floodfill, RoutingKey key) {
        return query(floodfill, new LookupQuery(key, VersionStamp.NONE).encode(), null);
    }

    DirectoryReply query(Router floodfill, byte[] payload, byte[] upload) {
        Request request = new Request(
                List.of(new Request.Target(floodfill.contact, payload, false)), List.of(), 1, upload, true, 1000);
        Response response = awaitResult(callback -> clientRouter.channel.send(request, callback));
        return DirectoryReply.decode(response.replies().get(0).payload());
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        network.getScheduler().runUntil(() -> !results.isEmpty(), 10_000);
        assertThat(results).hasSize(1);
        return results.get(0);
    }

    long getWallMillis() {
        return clientRouter.host.getEnvironment().clock().getWallTimeMillis();
    }

    final class Router implements ReadyMembership, TunnelPool {
        final TestHost host = network.addHost();
        final RouterIdentity identity = RouterIdentity.derive(records.crypto, host.generateIdentitySeed());
        final Contact contact = Contact.of(identity, host.getEndpoint());
        final Map<RequestType, RequestHandler> handlerOverrides = new EnumMap<>(RequestType.class);

        /** The relays that precede each tunnel's own last relay. */
        final List<RecordKey> firstHopKeys = new ArrayList<>();

        Exchange exchange;
        FloodfillServer server;
        ClientFactory factory;
        PublisherFactory publisherFactory;
        Channel channel;
        Runnable listener;
        Runnable lastDemandListener;
        int firstTunnelName = 1;
        QuantileRange tunnelQuantiles = QuantileRange.ALL;

        StoreLimits storeLimits = StoreLimits.ofHeap(MAX_RECORD_COUNT, StoreLimits.DEFAULT_HEAP_BYTES);
        boolean hasSlack = true;
        double pressure;
        TableState tableState = TableState.WRITABLE;
        boolean knowsRetiredTables = true;
        private boolean isolated;
        private boolean hasStarted;

        void restart() {
            host.crashProcess();
            exchange = new Exchange(host.getEnvironment(), TestRecords.PARAMETERS, identity, position -> null);
            host.setReceiver(
                    (source, datagram) -> exchange.handleDatagram(source, DatagramType.of(datagram), datagram));
            channel = exchange.getDirectChannel();
            factory = new ClientFactory(
                    host.getEnvironment(),
                    definition,
                    identity,
                    this,
                    new Admission() {
                        @Override
                        public boolean mayStart(Priority priority) {
                            return hasSlack || priority != Priority.OPTIONAL;
                        }

                        @Override
                        public double getPressure() {
                            return pressure;
                        }
                    },
                    ClientLimits.DEFAULT);
            publisherFactory = new PublisherFactory(host.getEnvironment(), definition.parameters(), identity, factory);
            server = new FloodfillServer(
                    host.getEnvironment(),
                    definition,
                    identity,
                    this,
                    channel,
                    exchange.getLoadControl(),
                    storeLimits,
                    () -> this);
            for (RequestType type : FloodfillServer.REQUEST_TYPES) {
                exchange.registerHandler(
                        type,
                        request -> handlerOverrides.getOrDefault(type, server).handleRequest(request));
            }
            server.start(!hasStarted);
            hasStarted = true;
        }

        Publisher createPublisher() {
            return publisherFactory.createPublisher(records.service, this);
        }

        void serveRecord(SignedRecord record) {
            handlerOverrides.put(
                    RequestType.LOOKUP,
                    request -> request.reply(
                            new DirectoryReply.Answer(record.getStamp(), getWallMillis()).encode(), record.getBytes()));
        }

        @Override
        public FloodfillTable getTable() {
            return table;
        }

        /** Sends {@code requester} one BUSY datagram and nothing after it, like a floodfill that omits most refusals. */
        void refuseOneQueryAndStop(Router requester) {
            host.setReceiver((source, query) -> {
                if (source.equals(requester.contact.endpoint())) {
                    byte[] busy = {(byte) DatagramType.BUSY.getCode(), query[1], query[2], query[3], query[4], 7};
                    host.getEnvironment().transport().send(source, busy);
                    host.crashProcess();
                }
            });
        }

        @Override
        public List<FloodfillTable> getWriteTables() {
            return knowsRetiredTables
                    ? Stream.concat(retiredTables.stream(), Stream.of(table)).toList()
                    : List.of(table);
        }

        @Override
        public TableState getTableState() {
            return tableState;
        }

        @Override
        public long getMedianClockLeadMillis() {
            return getWallMillis() - host.getEnvironment().clock().getWallTimeMillis();
        }

        void setIsolated(boolean nowIsolated) {
            isolated = nowIsolated;
            listener.run();
        }

        @Override
        public boolean isIsolated() {
            return isolated;
        }

        @Override
        public void addListener(Runnable newListener) {
            listener = newListener;
        }

        @Override
        public List<Tunnel> getTunnels() {
            return List.of(
                    new NamedTunnel(firstTunnelName, firstHopKeys, channel, tunnelsRefusing, tunnelQuantiles),
                    new NamedTunnel(2, firstHopKeys, channel, tunnelsRefusing, tunnelQuantiles));
        }

        @Override
        public Cancellable addDemand(Runnable demandListener) {
            lastDemandListener = demandListener;
            return Cancellable.NONE;
        }

        @Override
        public void close() {}
    }

    private record NamedTunnel(
            int name, List<RecordKey> firstHopKeys, Channel channel, AtomicBoolean refusing, QuantileRange quantiles)
            implements Tunnel {
        @Override
        public long getRoundTripMillis() {
            return 0;
        }

        @Override
        public QuantileRange getRoundTripQuantiles() {
            return quantiles;
        }

        @Override
        public List<RecordKey> getRelayKeys() {
            return Stream.concat(firstHopKeys.stream(), Stream.of(new RecordKey(name, 0, 0, 0)))
                    .toList();
        }

        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            if (name == SILENT_TUNNEL_NAME) {
                return Cancellable.NONE;
            }
            if (refusing.get()) {
                return channel.send(request, unused -> callback.accept(Response.RELAY_BUSY));
            }
            int attachmentLimit = Math.min(request.attachmentLimit(), RELAY_ATTACHMENT_LIMIT);
            return channel.send(
                    new Request(
                            request.targets(),
                            request.rules(),
                            attachmentLimit,
                            request.upload(),
                            request.uploadToAll(),
                            request.timeoutMillis()),
                    callback);
        }
    }
}
