package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.ReadyMembership;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.testing.VirtualScheduler;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;

/** An origin, its relays and one floodfill, with real tunnels and exchanges over an in-memory network. */
final class TunnelTestNetwork implements ReadyMembership {
    static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(7);
    static final int CLIENT_TUNNEL_COUNT = 5;

    /** Sees, and may replace, everything that a router encrypts. */
    UnaryOperator<byte[]> plaintextEditor = UnaryOperator.identity();

    final InMemoryNetwork network = new InMemoryNetwork(1, new ForwardingCryptoSuite(new StandardCryptoSuite()) {
        @Override
        public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
            return super.seal(key, nonce, associatedData, plaintextEditor.apply(plaintext));
        }
    });
    final VirtualScheduler scheduler = network.getScheduler();
    /** The limit of the routers that start from now on. */
    long bandwidthBytesPerSecond = LoadControl.UNLIMITED_BANDWIDTH;

    int firstHopCount = TunnelManager.MIN_FIRST_HOP_COUNT;

    FloodfillTable table = FloodfillTable.EMPTY;
    private final List<Runnable> membershipListeners = new ArrayList<>();

    final Router origin = new Router(network.addHost());
    final Router floodfill = new Router(network.addHost());
    final List<Router> relays = new ArrayList<>();
    final List<Contact> relaySample = new ArrayList<>();
    final List<IncomingRequest> servedRequests = new ArrayList<>();
    RequestHandler handler = request -> request.reply(new byte[] {1}, null);
    boolean isolated;
    int connectivityCheckCount;
    int malformedCount;

    /** The tunnel and exchange layers of one router. */
    final class Router {
        final TestHost host;
        final RouterIdentity identity;
        final Contact contact;
        TunnelManager manager;
        LoadControl loadControl;

        Router(TestHost host) {
            this.host = host;
            identity = RouterIdentity.derive(network.getCrypto(), host.generateIdentitySeed());
            contact = Contact.of(identity, host.getEndpoint());
            start();
        }

        void start() {
            loadControl = new LoadControl(host.getEnvironment(), PARAMETERS, bandwidthBytesPerSecond, source -> false);
            Environment environment = host.getEnvironment().withTransport(loadControl.getTransport());
            Exchange exchange = new Exchange(
                    environment, PARAMETERS, identity, position -> floodfill.contact.endpoint(), loadControl);
            exchange.registerHandler(RequestType.LOOKUP, request -> {
                servedRequests.add(request);
                handler.handleRequest(request);
            });
            exchange.registerHandler(RequestType.RELAY_PING, request -> request.reply(new byte[0], null));
            manager = new TunnelManager(
                    environment,
                    PARAMETERS,
                    identity,
                    () -> relaySample,
                    exchange,
                    TunnelTestNetwork.this,
                    firstHopCount);
            manager.start();
            host.setReceiver((source, datagram) -> {
                try {
                    DatagramType type = DatagramType.of(datagram);
                    if (type.isTunnelTraffic()) {
                        manager.handleDatagram(source, type, datagram);
                    } else {
                        exchange.handleDatagram(source, type, datagram);
                    }
                } catch (MalformedMessageException exception) {
                    malformedCount++;
                }
            });
        }
    }

    TunnelTestNetwork(int relayCount) {
        addRelays(relayCount);
        // For this long, a floodfill may drop relayed queries as older than its start.
        scheduler.advanceTime(3000);
    }

    @Override
    public void checkForChanges() {
        connectivityCheckCount++;
    }

    void addRelays(int relayCount) {
        for (int index = 0; index < relayCount; index++) {
            addRelay(network.addHost());
        }
    }

    void addRelay(TestHost host) {
        Router relay = new Router(host);
        relays.add(relay);
        relaySample.add(relay.contact);
    }

    Router getRelay(RecordKey key) {
        return relays.stream()
                .filter(relay -> relay.identity.key().equals(key))
                .findFirst()
                .orElseThrow();
    }

    Router getRelay(Tunnel tunnel, int hopIndex) {
        return getRelay(tunnel.getRelayKeys().get(hopIndex));
    }

    /** Returns a client pool of the origin once it is complete and its links are quiet. */
    TunnelPool createClientPool() {
        TunnelPool pool = origin.manager.createPool(PoolKind.CLIENT);
        scheduler.runUntil(() -> pool.getTunnels().size() >= PoolKind.CLIENT.getTunnelCount(), 10_000);
        scheduler.runUntil(() -> pool.getAllTunnels().size() >= CLIENT_TUNNEL_COUNT, 10_000);
        scheduler.advanceTime(1_000);
        return pool;
    }

    /** Returns a delay of what {@code source} sends that differs for each relay. */
    long getDistinctDelayMillis(Endpoint source) {
        return 10L + relaySample.stream().map(Contact::endpoint).toList().indexOf(source);
    }

    static List<Tunnel> sortByRoundTrip(TunnelPool pool) {
        return pool.getTunnels().stream()
                .sorted(Comparator.comparing(Tunnel::getRoundTripMillis))
                .toList();
    }

    static Set<RecordKey> getFirstHopKeys(TunnelPool pool) {
        return pool.getTunnels().stream()
                .map(tunnel -> tunnel.getRelayKeys().get(0))
                .collect(Collectors.toSet());
    }

    Request createRequest() {
        byte[] payload =
                RequestType.LOOKUP.createWriter().writeBytes(new byte[16]).toByteArray();
        return Request.createSingle(floodfill.contact, payload, Request.MAX_TIMEOUT_MILLIS);
    }

    Response awaitResponse(Tunnel tunnel, Request request) {
        List<Response> responses = new ArrayList<>();
        tunnel.send(request, responses::add);
        scheduler.runUntil(() -> !responses.isEmpty(), 10_000);
        return responses.get(0);
    }

    /** Sends a request on the pool's first tunnel every 250 ms, and returns the time until one is answered. */
    long measureRecoveryMillis(TunnelPool pool) {
        long startMillis = scheduler.getMonotonicMillis();
        List<Response> responses = new ArrayList<>();
        for (int attempt = 0; attempt < 120 && responses.isEmpty(); attempt++) {
            pool.getTunnels().stream().limit(1).forEach(tunnel -> tunnel.send(createRequest(), responses::add));
            scheduler.advanceTime(250);
        }
        return scheduler.getMonotonicMillis() - startMillis;
    }

    List<Datagram> getDatagrams(DatagramType type) {
        return network.getCapturedDatagrams().stream()
                .filter(datagram -> datagram.getType() == type)
                .toList();
    }

    int countRelayedTunnels() {
        return relays.stream()
                .mapToInt(relay -> relay.manager.getStatus().relayedTunnelCount())
                .sum();
    }

    long getStartedBuildCount() {
        return origin.host.getCounterValue("tunnel_builds_started");
    }

    /** Makes {@code routers} the floodfills. Only the origin is notified, so no other router pings them. */
    void setFloodfills(List<Router> routers) {
        table = FloodfillTable.of(
                routers.stream().map(router -> new Floodfill(router.contact, 0)).toList());
        membershipListeners.get(0).run();
    }

    List<Datagram> getOriginDatagrams(DatagramType type) {
        return getDatagrams(type).stream()
                .filter(datagram -> datagram.source().equals(origin.contact.endpoint()))
                .toList();
    }

    /** Counts the origin's datagrams of {@code type}, without retransmissions. */
    long countOriginMessages(DatagramType type) {
        return getOriginDatagrams(type).stream()
                .map(Datagram::getMessageId)
                .distinct()
                .count();
    }

    @Override
    public void addListener(Runnable listener) {
        membershipListeners.add(listener);
    }

    @Override
    public FloodfillTable getTable() {
        return table;
    }

    @Override
    public boolean isIsolated() {
        return isolated;
    }
}
