package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.EventLoops;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;

/**
 * The process under a measured gateway: production relays and floodfills on loopback sockets, with a {@link ServiceCatalog}. It writes
 * {@link #NETWORK_FILE} and {@link #ADDRESS_FILE}, prints a line once it is ready, and exits when its standard input ends.
 */
public final class GatewayNetwork {
    public static final String NETWORK_FILE = "network.toml";
    public static final String ADDRESS_FILE = "addresses.txt";

    /** So few floodfills stand for thousands, so they have no limit. */
    public static final int UNLIMITED_KBYTES_PER_SECOND = 1_000_000;

    private static final int FLOODFILL_COUNT = 24;
    private static final int RELAY_COUNT = 160;
    private static final long POLL_INTERVAL_MILLIS = 200;

    public record Settings(
            Path directory, int serviceCount, int paddingBytes, int linkRoundTripMillis, int relayKbytesPerSecond) {
        /** Returns the arguments of {@link #main}. */
        public List<String> toArguments() {
            List<String> arguments = new ArrayList<>(List.of(directory.toString()));
            IntStream.of(serviceCount, paddingBytes, linkRoundTripMillis, relayKbytesPerSecond)
                    .forEach(value -> arguments.add(Integer.toString(value)));
            return arguments;
        }

        private static Settings parse(String[] arguments) {
            return new Settings(
                    Path.of(arguments[0]),
                    Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[2]),
                    Integer.parseInt(arguments[3]),
                    Integer.parseInt(arguments[4]));
        }
    }

    private final Settings settings;
    private final EventLoops loops;
    private final SqliteDatabase database;
    private final List<UdpSocket> sockets = new ArrayList<>();
    private final ServiceCatalog catalog = new ServiceCatalog();
    private final NetworkDefinition network;

    private GatewayNetwork(Settings settings, EventLoops loops, SqliteDatabase database) throws IOException {
        this.settings = settings;
        this.loops = loops;
        this.database = database;
        for (int index = 0; index < FLOODFILL_COUNT + RELAY_COUNT; index++) {
            sockets.add(loops.getLoop(index).bind(BenchmarkData.ANY_LOOPBACK_PORT));
        }
        CryptoSuite crypto = new StandardCryptoSuite();
        List<Contact> founders = IntStream.range(0, FLOODFILL_COUNT)
                .mapToObj(index -> Contact.of(
                        BenchmarkData.deriveRouter(crypto, index),
                        sockets.get(index).getLocalEndpoint()))
                .toList();
        long nowMillis = System.currentTimeMillis();
        long lifetimeMillis = Duration.ofHours(1).toMillis();
        network = new NetworkDefinition(
                new NetworkParameters(
                        nowMillis, Duration.ofDays(1).toMillis(), lifetimeMillis, lifetimeMillis, 60_000, false),
                EpochSchedule.DEFAULT,
                founders.stream()
                        .map(contact -> new Floodfill(contact, nowMillis))
                        .toList(),
                founders);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Settings settings = Settings.parse(arguments);
        try (SqliteDatabase database = SqliteDatabase.open(settings.directory().resolve("network.db"));
                EventLoops loops = new EventLoops(Runtime.getRuntime().availableProcessors())) {
            new GatewayNetwork(settings, loops, database).startRouters();
            System.out.println("ready");
            System.in.readAllBytes();
        }
    }

    private void startRouters() throws IOException, InterruptedException {
        List<RouterNode> nodes = new ArrayList<>();
        for (int index = 0; index < sockets.size(); index++) {
            int routerIndex = index;
            nodes.add(callOnLoop(index, () -> startRouter(routerIndex)));
        }
        NetworkFile.write(settings.directory().resolve(NETWORK_FILE), network);
        Files.write(
                settings.directory().resolve(ADDRESS_FILE),
                catalog.addServices(createEnvironment(0), network, settings.serviceCount(), settings.paddingBytes()));
        for (int index = 0; index < nodes.size(); index++) {
            RouterNode node = nodes.get(index);
            while (!callOnLoop(index, () -> node.getStatus().isHealthy())) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }

    private RouterNode startRouter(int index) {
        boolean isFloodfill = index < FLOODFILL_COUNT;
        UdpSocket socket = sockets.get(index);
        RouterConfig config = RouterConfig.builder()
                .reachability(Reachability.PUBLIC)
                .floodfill(isFloodfill ? FloodfillMode.ON : FloodfillMode.OFF)
                .bandwidthKbytesPerSecond(isFloodfill ? UNLIMITED_KBYTES_PER_SECOND : settings.relayKbytesPerSecond())
                .build();
        Environment environment = createEnvironment(index);
        RouterNode node = new RouterNode(
                environment,
                network,
                BenchmarkData.deriveRouter(environment.crypto(), index),
                config.createNodeOptions(socket.getLocalEndpoint(), new MembershipCache()),
                catalog);
        socket.setReceiver(node::handleDatagram);
        node.start(true);
        return node;
    }

    /** The gateway delays nothing, so a datagram to it waits for the whole round trip of its link. */
    private Environment createEnvironment(int index) {
        RouterLoop loop = loops.getLoop(index);
        UdpSocket socket = sockets.get(index);
        Scheduler scheduler = loop.createScheduler();
        Set<Endpoint> ownEndpoints =
                sockets.stream().map(UdpSocket::getLocalEndpoint).collect(Collectors.toSet());
        int delayMillis = settings.linkRoundTripMillis();
        Transport delayedSocket = (destination, datagram) -> scheduler.schedule(
                ownEndpoints.contains(destination) ? delayMillis / 2 : delayMillis,
                () -> socket.send(destination, datagram));
        return BenchmarkData.createEnvironment(loop, delayMillis == 0 ? socket : delayedSocket, database, index);
    }

    private <T> T callOnLoop(int routerIndex, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loops.getLoop(routerIndex)).join();
    }
}
