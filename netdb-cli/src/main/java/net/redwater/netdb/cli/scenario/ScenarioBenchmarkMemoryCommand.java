package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.cli.devnet.Devnet;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.devnet.ReadinessProbe;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.runtime.EventLoops;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.storage.SqliteDatabase;
import net.redwater.netdb.testbed.benchmark.PassivePeers;
import net.redwater.netdb.testbed.benchmark.SteadyLoad;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark-memory",
        description =
                "Measure the resident memory of a floodfill process with a full table and its usual load. Needs Linux.")
final class ScenarioBenchmarkMemoryCommand implements Callable<Integer> {
    private static final int FLOODFILL_COUNT = 2500;
    private static final int PEER_FOUNDER_COUNT = 4;
    private static final int SAMPLE_COUNT = 10;
    private static final Duration MAX_DURATION = Duration.ofHours(2);

    private record Sample(
            long seconds, long residentMebibytes, long peakMebibytes, JsonNode status, SteadyLoad.Counts counts) {}

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "10m",
            description = "Duration of the load. Default: ${DEFAULT-VALUE}.")
    private Duration duration;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (duration.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException("--duration is " + duration.toSeconds() + " s, expected at most "
                    + MAX_DURATION.toSeconds() + " s");
        }
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            SqliteDatabase database = scope.openResource(() -> SqliteDatabase.open(directory.resolve("peers.db")));
            RouterLoop loop = scope.openResource(() -> new EventLoops(1)).getLoop(0);
            PassivePeers peers = new PassivePeers(loop, database, FLOODFILL_COUNT - 1);

            DataDirectory dataDirectory = new DataDirectory(directory);
            Endpoint endpoint = LoopbackPorts.reserveEndpoint();
            dataDirectory.initialize(DevnetLayout.createConfig(endpoint, true));
            Contact floodfill = Contact.of(dataDirectory.loadIdentity(), endpoint);
            List<Contact> founders = new ArrayList<>(peers.getContacts().subList(0, PEER_FOUNDER_COUNT));
            founders.add(floodfill);
            NetworkDefinition network = new NetworkOptions().createNetwork(founders, false);
            NetworkFile.write(dataDirectory.getNetworkFile(), network);

            ReplicaRange range = peers.serveTable(network, floodfill);
            RouterProcess router = scope.openResource(() -> Devnet.start(List.of(directory), List.of()))
                    .getRouters()
                    .get(0);
            new ReadinessProbe(router.api(), null).waitUntilReady(router::requireAlive);
            printSamples(router, SteadyLoad.start(loop, database, network, floodfill, range, duration));
        }
        return ExitCodes.SUCCESS;
    }

    private void printSamples(RouterProcess router, SteadyLoad load) throws IOException, InterruptedException {
        for (int index = 1; index <= SAMPLE_COUNT; index++) {
            Thread.sleep(duration.toMillis() / SAMPLE_COUNT);
            router.requireAlive();
            SteadyLoad.Counts counts = load.getCounts();
            Sample sample = new Sample(
                    duration.toSeconds() * index / SAMPLE_COUNT,
                    readMebibytes(router, "VmRSS:"),
                    readMebibytes(router, "VmHWM:"),
                    router.api().getStatus(),
                    counts);
            output.printRecord(
                    sample,
                    String.format(
                            Locale.ROOT,
                            "%4d s: resident %d MiB, peak %d MiB; %d stores, %d failed; %d answers, %d failed",
                            sample.seconds(),
                            sample.residentMebibytes(),
                            sample.peakMebibytes(),
                            counts.storeCount(),
                            counts.failedStoreCount(),
                            counts.answerCount(),
                            counts.failedQueryCount()));
        }
    }

    static long readMebibytes(RouterProcess router, String fieldPrefix) throws IOException {
        try (Stream<String> lines =
                Files.lines(Path.of("/proc", Long.toString(router.process().pid()), "status"))) {
            String field = lines.filter(line -> line.startsWith(fieldPrefix))
                    .findFirst()
                    .orElseThrow();
            return Math.round(Long.parseLong(field.replaceAll("[^0-9]", "")) / 1024.0);
        }
    }
}
