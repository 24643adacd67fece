package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.LoopbackPorts;

/** A small network of real routers in this process, each with its own loopback socket and data directory. */
public final class LoopbackNetwork implements AutoCloseable {
    private static final int FOUNDER_COUNT = 8;
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final Endpoint anyPort;
    private final NetworkDefinition definition;
    private final List<Router> routers = new ArrayList<>();

    /** Starts founders on IPv4, and returns once each is healthy. */
    public LoopbackNetwork(Path directory) throws IOException {
        this(directory, "127.0.0.1", Duration.ofMinutes(11));
    }

    public LoopbackNetwork(Path directory, String host, Duration serviceLifetime) throws IOException {
        this.directory = directory;
        anyPort = EndpointText.parse(host + ":0");
        List<Contact> founders = new ArrayList<>();
        for (int index = 0; index < FOUNDER_COUNT; index++) {
            Endpoint endpoint = EndpointText.parse(
                    host + ":" + LoopbackPorts.reserveEndpoint().port());
            founders.add(Contact.of(
                    initializeDirectory("founder" + index, endpoint, FloodfillMode.ON)
                            .loadIdentity(),
                    endpoint));
        }
        long nowMillis = System.currentTimeMillis();
        definition = new NetworkDefinition(
                new NetworkParameters(
                        nowMillis, Duration.ofDays(1).toMillis(), serviceLifetime.toMillis(), 3_960_000, 60_000, false),
                EpochSchedule.DEFAULT,
                founders.stream()
                        .map(contact -> new Floodfill(contact, nowMillis))
                        .toList(),
                founders);
        for (int index = 0; index < FOUNDER_COUNT; index++) {
            startRouter("founder" + index);
        }
        waitUntil(
                "all founders are healthy",
                () -> routers.stream()
                        .allMatch(router -> router.getStatus().join().isHealthy()));
    }

    /** Starts a router that is no floodfill, or restarts the closed router of the same {@code name}. */
    public Router startRouter(String name) throws IOException {
        return startRouter(name, FloodfillMode.OFF);
    }

    public Router startRouter(String name, FloodfillMode mode) throws IOException {
        DataDirectory dataDirectory = initializeDirectory(name, anyPort, mode);
        if (Files.notExists(dataDirectory.getNetworkFile())) {
            NetworkFile.write(dataDirectory.getNetworkFile(), definition);
        }
        Router router = Router.start(directory.resolve(name));
        routers.add(router);
        return router;
    }

    public List<Router> getFounders() {
        return List.copyOf(routers.subList(0, FOUNDER_COUNT));
    }

    public NetworkDefinition getDefinition() {
        return definition;
    }

    /** Containers often have no IPv6 loopback address. */
    public static boolean isIpv6Available() throws IOException {
        return NetworkInterface.getByInetAddress(
                        EndpointText.parse("[::1]:0").toSocketAddress().getAddress())
                != null;
    }

    /** Polls {@code condition} until it holds, and fails the test if it never does. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                throw new AssertionError("timed out waiting until " + description);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    /** Repeats {@code call} until its result meets {@code condition}. This network is not overloaded, so BUSY fails the test. */
    public static <T> void waitForResult(
            String description, Supplier<CompletableFuture<T>> call, Predicate<T> condition) {
        waitUntil(description, () -> {
            T result = call.get().join();
            assertThat(result).as("result while waiting until %s", description).isNotInstanceOf(Failure.Busy.class);
            return condition.test(result);
        });
    }

    @Override
    public void close() {
        routers.forEach(Router::close);
    }

    /** Only founders relay, so that closing a test's own router breaks no tunnel of another test. */
    private DataDirectory initializeDirectory(String name, Endpoint udpListen, FloodfillMode mode) throws IOException {
        DataDirectory dataDirectory = new DataDirectory(directory.resolve(name));
        dataDirectory.initialize(RouterConfig.builder()
                .udpListen(udpListen)
                .apiListen(anyPort)
                .reachability(mode == FloodfillMode.ON ? Reachability.PUBLIC : Reachability.FIREWALLED)
                .floodfill(mode)
                .build());
        return dataDirectory;
    }
}
