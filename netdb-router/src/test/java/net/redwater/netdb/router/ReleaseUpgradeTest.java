package net.redwater.netdb.router;

import static net.redwater.netdb.router.LoopbackNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.runtime.SystemClock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts a network from the files that release 0.1.0 wrote. The fixture's README describes them. */
class ReleaseUpgradeTest {
    private static final Path FIXTURE = Path.of("src/test/resources/release-0.1.0");
    private static final int ROUTER_COUNT = 4;
    private static final Map<Endpoint, RestartedRouter> ROUTERS = new ConcurrentHashMap<>();
    private static final List<RouterResources> OPEN_RESOURCES = new ArrayList<>();

    private static RestartedRouter relay;

    private record RestartedRouter(RouterResources resources, RouterNode node) {
        <T> T callOnLoop(Supplier<T> query) {
            return CompletableFuture.supplyAsync(query, resources.getScheduler())
                    .join();
        }

        OperationResult runOperation(Consumer<Consumer<OperationResult>> operation) throws Exception {
            CompletableFuture<OperationResult> future = new CompletableFuture<>();
            resources.getScheduler().execute(() -> operation.accept(future::complete));
            return future.get(1, TimeUnit.MINUTES);
        }
    }

    private record OffsetClock(long offsetMillis) implements Clock {
        @Override
        public long getWallTimeMillis() {
            return SystemClock.INSTANCE.getWallTimeMillis() + offsetMillis;
        }

        @Override
        public long getMonotonicMillis() {
            return SystemClock.INSTANCE.getMonotonicMillis();
        }
    }

    @BeforeAll
    static void restartNetwork(@TempDir Path directory) throws IOException {
        long restartMillis =
                Instant.parse(readFixtureText("stop-time")).plusSeconds(1).toEpochMilli();
        Clock clock = new OffsetClock(restartMillis - System.currentTimeMillis());
        for (int index = 0; index < ROUTER_COUNT; index++) {
            relay = startRouter(copyDataDirectory("router-" + index, directory), clock);
        }
        for (RestartedRouter router : ROUTERS.values()) {
            waitUntil(
                    "the router is healthy",
                    () -> router.callOnLoop(router.node::getStatus).isHealthy());
            assertThat(router.callOnLoop(router.resources::findProblems)).isEmpty();
        }
    }

    @AfterAll
    static void stopNetwork() {
        OPEN_RESOURCES.forEach(RouterResources::close);
    }

    @ParameterizedTest
    @ValueSource(strings = {"published", "registered", "withdrawn", "reverted"})
    void keyFileHasTheSameAddress(String name) throws IOException {
        assertThat(ServiceKeyFile.read(FIXTURE.resolve(name + ".key")).address())
                .hasToString(readFixtureText(name + ".address"));
    }

    @Test
    void lookupFindsPublishedRecord() throws Exception {
        assertFound(lookupService("new", "published"), "published", 1);
    }

    @Test
    void withdrawnServiceStaysWithdrawn() throws Exception {
        assertThat(lookupService("new", "withdrawn")).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void registeredServiceIsRepublishedWithHigherVersion() throws Exception {
        long oldVersion = assertFound(lookupService("new", "registered"), "registered", 2);
        List<RegistrationStore.Row> rows = relay.callOnLoop(
                () -> List.copyOf(relay.resources.createRegistrationStore().loadRows()));
        assertThat(rows).singleElement().extracting(RegistrationStore.Row::role).isEqualTo(HostRole.PRIMARY);
        RegistrationStore.Row row = rows.get(0);

        Publisher publisher = relay.callOnLoop(() -> relay.node.createPublisher(row.service()));
        assertThat(relay.runOperation(callback -> publisher.publish(row.record(), callback)))
                .isInstanceOf(OperationResult.Saved.class);

        assertThat(assertFound(lookupService("new", "registered"), "registered", 2))
                .isGreaterThan(oldVersion);
    }

    @Test
    void versionMemoryRefusesOlderVersionThanTheClientHasSeen() throws Exception {
        assertFound(lookupService("new", "reverted"), "reverted", 4);

        assertThat(lookupService("http.reader", "reverted")).isInstanceOf(OperationResult.Unavailable.class);
    }

    /** Returns the record's version. */
    private static long assertFound(OperationResult result, String name, long expectedTunnelId) {
        assertThat(result).isInstanceOf(OperationResult.Found.class);
        OperationResult.Found found = (OperationResult.Found) result;
        ServiceRecord record = (ServiceRecord) found.body();
        assertThat(record.options()).isEqualTo(Map.of("name", name));
        assertThat(record.entryPoints()).extracting(EntryPoint::tunnelId).containsExactly(expectedTunnelId);
        return found.record().getHeader().version();
    }

    private static OperationResult lookupService(String clientName, String serviceName) throws Exception {
        ServiceAddress address = ServiceAddress.parse(readFixtureText(serviceName + ".address"));
        DirectoryClient client = relay.callOnLoop(() -> relay.node.createClient(clientName));
        try {
            waitUntil("the client has a tunnel", () -> relay.callOnLoop(client::isReady));
            return relay.runOperation(callback -> client.lookup(address, callback));
        } finally {
            relay.resources.getScheduler().execute(client::close);
        }
    }

    /** Assembles a router as {@link Router} does, but with {@code clock} and with datagrams delivered in memory. */
    private static RestartedRouter startRouter(DataDirectory directory, Clock clock) throws IOException {
        RouterConfig config = directory.readConfig();
        NetworkDefinition network = directory.readNetwork();
        RouterIdentity identity = directory.loadIdentity();
        Endpoint endpoint = config.resolveUdpListen(network);
        RouterResources resources = new RouterResources(directory, EndpointText.parse("127.0.0.1:0"), 2);
        OPEN_RESOURCES.add(resources);
        return CompletableFuture.supplyAsync(
                        () -> {
                            Environment host = resources.createEnvironment();
                            Environment environment = new Environment(
                                    clock,
                                    host.scheduler(),
                                    host.random(),
                                    host.crypto(),
                                    (destination, datagram) -> deliverDatagram(endpoint, destination, datagram.clone()),
                                    host.storage(),
                                    host.metrics());
                            RouterNode node = new RouterNode(
                                    environment,
                                    network,
                                    identity,
                                    config.createNodeOptions(endpoint, new MembershipCache()),
                                    Interceptors.NONE);
                            RestartedRouter router = new RestartedRouter(resources, node);
                            ROUTERS.put(endpoint, router);
                            node.start(resources.isFirstStart());
                            return router;
                        },
                        resources.getScheduler())
                .join();
    }

    private static void deliverDatagram(Endpoint source, Endpoint destination, byte[] datagram) {
        RestartedRouter receiver = ROUTERS.get(destination);
        if (receiver != null) {
            receiver.resources.getScheduler().execute(() -> receiver.node.handleDatagram(source, datagram));
        }
    }

    private static DataDirectory copyDataDirectory(String name, Path parent) throws IOException {
        Path target = Files.createDirectory(parent.resolve(name));
        try (Stream<Path> files = Files.list(FIXTURE.resolve(name))) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(file.getFileName()));
            }
        }
        return new DataDirectory(target);
    }

    private static String readFixtureText(String fileName) throws IOException {
        return Files.readString(FIXTURE.resolve(fileName)).strip();
    }
}
