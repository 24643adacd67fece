package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.devnet.Devnet;
import net.redwater.netdb.cli.devnet.ReadinessProbe;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import net.redwater.netdb.testbed.benchmark.GatewayLoad;
import net.redwater.netdb.testbed.benchmark.GatewayNetwork;
import net.redwater.netdb.testbed.benchmark.GatewayResult;
import net.redwater.netdb.testbed.benchmark.HttpLookupDriver;

/** Measures a new router for each load: in this process for the Java API, and otherwise as {@code netdb router}. */
record GatewayBenchmark(
        ProcessHandle network,
        Path directory,
        List<String> addresses,
        int firstHopCount,
        int rate,
        Duration warmup,
        Duration duration) {
    static final int REPEATED_KEY_COUNT = 20_000;

    /** What the manual tells the operator of a gateway. */
    private static final List<String> JAVA_OPTIONS = List.of("-Xms2g", "-Xmx2g", "-Xmn768m", "-XX:+UseParallelGC");

    /** The most that the HTTP API accepts with these options and 16 first hops, less a few for other requests. */
    private static final int MAX_CONNECTION_COUNT = 7000;

    enum Interface {
        JAVA,
        HTTP,
        COMMAND
    }

    enum Keys {
        REPEATED,
        NEW
    }

    GatewayResult measureGateway(Interface gatewayInterface, Keys keys) throws IOException, InterruptedException {
        String name = (gatewayInterface + ", " + keys).toLowerCase(Locale.ROOT);
        Path dataDirectory = Files.createTempDirectory(directory, "gateway-");
        Endpoint endpoint = LoopbackPorts.reserveEndpoint();
        DataDirectory files = new DataDirectory(dataDirectory);
        files.initialize(RouterConfig.builder()
                .udpListen(endpoint)
                .apiListen(endpoint)
                .reachability(Reachability.FIREWALLED)
                .floodfill(FloodfillMode.OFF)
                .bandwidthKbytesPerSecond(GatewayNetwork.UNLIMITED_KBYTES_PER_SECOND)
                .firstHopCount(firstHopCount)
                .build());
        Files.copy(directory.resolve(GatewayNetwork.NETWORK_FILE), files.getNetworkFile());
        if (gatewayInterface == Interface.JAVA) {
            try (Router router = Router.start(dataDirectory)) {
                return measureLoad(
                        name, keys, createJavaDriver(router.createClient("gateway")), ProcessHandle.current());
            }
        }
        try (Devnet devnet = Devnet.start(List.of(dataDirectory), JAVA_OPTIONS)) {
            RouterProcess router = devnet.getRouters().get(0);
            new ReadinessProbe(new ApiClient(dataDirectory), null).waitUntilReady(router::requireAlive);
            if (gatewayInterface == Interface.COMMAND) {
                return measureCommand(name, keys, router);
            }
            try (HttpLookupDriver driver =
                    new HttpLookupDriver(endpoint, files.readApiToken(), MAX_CONNECTION_COUNT, addresses)) {
                return measureLoad(name, keys, driver, router.process().toHandle());
            }
        }
    }

    private GatewayLoad.Driver createJavaDriver(Client client) {
        return (serviceIndex, callback) -> {
            var unused = client.lookup(LookupTarget.parse(addresses.get(serviceIndex)))
                    .thenAccept(result -> callback.accept(getOutcome(result)));
        };
    }

    private static long getOutcome(LookupResult result) {
        if (result instanceof LookupResult.Found found) {
            return ((ServiceRecord) found.body()).entryPoints().get(0).tunnelId();
        }
        return result instanceof Failure ? GatewayLoad.FAILED : GatewayLoad.NOT_FOUND;
    }

    /** A full pipe delays the schedule, which shows in the rate and the latency. */
    private GatewayResult measureCommand(String name, Keys keys, RouterProcess router)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        RouterProcess.getLauncher(),
                        "lookup",
                        "-",
                        Output.JSON_OPTION,
                        "--data-dir=" + router.dataDirectory())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Queue<LongConsumer> callbacks = new ConcurrentLinkedQueue<>();
        var unused = CompletableFuture.runAsync(() -> readResults(process.inputReader(), callbacks));
        try (PrintWriter input = new PrintWriter(process.outputWriter(), true)) {
            GatewayLoad.Driver driver = (serviceIndex, callback) -> {
                callbacks.add(callback);
                input.println(addresses.get(serviceIndex));
            };
            return measureLoad(name, keys, driver, router.process().toHandle());
        } finally {
            process.destroy();
        }
    }

    private static void readResults(BufferedReader results, Queue<LongConsumer> callbacks) {
        ObjectMapper mapper = new ObjectMapper();
        try {
            for (String line = results.readLine(); line != null; line = results.readLine()) {
                callbacks.remove().accept(HttpLookupDriver.getOutcome(mapper.readTree(line)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private GatewayResult measureLoad(String name, Keys keys, GatewayLoad.Driver driver, ProcessHandle gateway)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom();
        IntSupplier serviceIndexes =
                keys == Keys.NEW ? new AtomicInteger()::getAndIncrement : () -> random.nextInt(REPEATED_KEY_COUNT);
        return new GatewayLoad(driver, serviceIndexes).measureLoad(name, gateway, network, rate, warmup, duration);
    }
}
