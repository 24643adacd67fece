package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.testbed.benchmark.GatewayLoad;
import net.redwater.netdb.testbed.benchmark.GatewayNetwork;
import net.redwater.netdb.testbed.benchmark.GatewayResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark-gateway",
        showDefaultValues = true,
        description =
                "Offer one router a rate of lookups through each interface, on a network in a second process. Needs Linux. Exits 1 on a wrong answer.")
final class ScenarioBenchmarkGatewayCommand implements Callable<Integer> {
    private static final int MAX_SERVICE_COUNT = 5_000_000;
    private static final int MAX_PADDING_BYTES = 3700;

    @Option(names = "--interfaces", split = ",", defaultValue = "java,http", description = "Of java, http and command.")
    private List<GatewayBenchmark.Interface> interfaces;

    @Option(
            names = "--keys",
            split = ",",
            defaultValue = "repeated,new",
            description = "repeated draws from 20,000 services; new asks for each service once, as a crawler does.")
    private List<GatewayBenchmark.Keys> keyStreams;

    @Option(names = "--rate", paramLabel = "N", description = "Lookups per second.")
    private int rate = 5000;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            defaultValue = "20s",
            description = "The time in which the rate rises.")
    private Duration warmup;

    @Option(names = "--duration", paramLabel = "DURATION", defaultValue = "15s", description = "The measured time.")
    private Duration duration;

    @Option(names = "--first-hops", paramLabel = "N", description = "The gateway's first_hop_count.")
    private int firstHopCount = TunnelManager.MAX_FIRST_HOP_COUNT;

    @Option(
            names = "--link-rtt",
            paramLabel = "DURATION",
            defaultValue = "100ms",
            description = "The round trip of each link.")
    private Duration linkRoundTrip;

    @Option(names = "--relay-bandwidth", paramLabel = "KB_PER_S", description = "The limit of each relay.")
    private int relayKbytesPerSecond = GatewayNetwork.UNLIMITED_KBYTES_PER_SECOND;

    @Option(names = "--padding", paramLabel = "BYTES", description = "An option of this size in each record.")
    private int paddingBytes = 0;

    @Option(
            names = "--network-cpus",
            paramLabel = "LIST",
            description = "The network's cores, as for taskset. Otherwise it shares the gateway's.")
    private @Nullable String networkCpus;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long lookupCount = GatewayLoad.countLookups(rate, warmup, duration);
        requireInRange("--rate", rate, 1, MAX_SERVICE_COUNT);
        requireInRange("--duration in seconds", duration.toSeconds(), 1, 1800);
        requireInRange("--rate times the durations", lookupCount, 1, MAX_SERVICE_COUNT);
        requireInRange(
                "--first-hops", firstHopCount, TunnelManager.MIN_FIRST_HOP_COUNT, TunnelManager.MAX_FIRST_HOP_COUNT);
        requireInRange("--link-rtt in ms", linkRoundTrip.toMillis(), 0, 1000);
        requireInRange("--padding", paddingBytes, 0, MAX_PADDING_BYTES);
        int serviceCount = keyStreams.contains(GatewayBenchmark.Keys.NEW)
                ? Math.max((int) lookupCount, GatewayBenchmark.REPEATED_KEY_COUNT)
                : GatewayBenchmark.REPEATED_KEY_COUNT;
        long wrongCount = 0;
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            output.printProgress("Starting a network with " + serviceCount + " services");
            Process network = startNetwork(
                    scope,
                    new GatewayNetwork.Settings(
                            directory,
                            serviceCount,
                            paddingBytes,
                            (int) linkRoundTrip.toMillis(),
                            relayKbytesPerSecond));
            GatewayBenchmark benchmark = new GatewayBenchmark(
                    network.toHandle(),
                    directory,
                    Files.readAllLines(directory.resolve(GatewayNetwork.ADDRESS_FILE)),
                    firstHopCount,
                    rate,
                    warmup,
                    duration);
            for (GatewayBenchmark.Interface gatewayInterface : interfaces) {
                for (GatewayBenchmark.Keys keys : keyStreams) {
                    GatewayResult result = benchmark.measureGateway(gatewayInterface, keys);
                    wrongCount += result.wrongCount();
                    output.printRecord(result, result.formatLine());
                }
            }
        }
        return wrongCount == 0 ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
    }

    private Process startNetwork(ShutdownScope scope, GatewayNetwork.Settings settings) throws IOException {
        long heapMebibytes = 3072 + (long) settings.serviceCount() * (1024 + paddingBytes) / (1 << 20);
        List<String> command = new ArrayList<>(networkCpus == null ? List.of() : List.of("taskset", "-c", networkCpus));
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // A pause would stop all relays at once, as no real network does.
                "-XX:+UseShenandoahGC",
                "-XX:+AlwaysPreTouch",
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseTransparentHugePages",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dio.netty.leakDetection.level=disabled",
                "-cp",
                System.getProperty("java.class.path"),
                GatewayNetwork.class.getName()));
        command.addAll(settings.toArguments());
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        scope.openResource(() -> () -> process.destroyForcibly().onExit().join());
        if (process.inputReader().readLine() == null) {
            throw new IOException("the network's process ended before it was ready");
        }
        return process;
    }

    private static void requireInRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + " is " + value + ", expected " + min + " to " + max);
        }
    }
}
