package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.cli.devnet.Devnet;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.devnet.ReadinessProbe;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.cli.router.RouterCommand;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.testbed.benchmark.TimingResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "benchmark-interfaces",
        description =
                "Time publishes and lookups through the command, the HTTP API and the Java API on a temporary devnet, and the start of a router.")
final class ScenarioBenchmarkInterfacesCommand implements Callable<Integer> {
    private static final int PEER_COUNT = DevnetLayout.DEFAULT_FLOODFILL_COUNT + DevnetLayout.DEFAULT_RELAY_COUNT;
    private static final int NEW_ROUTER_COUNT = 5;
    private static final int API_SAMPLE_COUNT = 100;
    private static final int COMMAND_SAMPLE_COUNT = 10;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            DevnetLayout layout = new DevnetLayout(
                    directory, DevnetLayout.DEFAULT_FLOODFILL_COUNT, PEER_COUNT + 1 + NEW_ROUTER_COUNT);
            layout.prepareFiles(new NetworkOptions());
            List<Path> dataDirectories = layout.getDataDirectories();
            output.printProgress("Starting " + PEER_COUNT + " router processes");
            Devnet devnet = scope.openResource(() -> Devnet.start(dataDirectories.subList(0, PEER_COUNT), List.of()));
            devnet.waitUntilReady();
            RecordKey peerKey = devnet.getRouters().get(0).key();

            // One router, in this process, serves all three interfaces, so that they differ in nothing else.
            Path dataDirectory = dataDirectories.get(PEER_COUNT);
            Router router = RouterCommand.startRouter(scope, dataDirectory);
            new ReadinessProbe(new ApiClient(dataDirectory), peerKey).waitUntilReady(() -> {});
            InterfaceBenchmark benchmark = new InterfaceBenchmark(router, dataDirectory);
            output.printProgress("Warming up");
            benchmark.measureHttpApi(API_SAMPLE_COUNT);
            benchmark.measureJavaApi(API_SAMPLE_COUNT).forEach(this::printTiming);
            benchmark.measureHttpApi(API_SAMPLE_COUNT).forEach(this::printTiming);
            benchmark.measureCommand(COMMAND_SAMPLE_COUNT).forEach(this::printTiming);
            printTiming(measureStarts(scope, dataDirectories.subList(PEER_COUNT + 1, dataDirectories.size()), peerKey));
        }
        return ExitCodes.SUCCESS;
    }

    /** The routers keep running, because each becomes a relay of the later ones. */
    private static TimingResult measureStarts(ShutdownScope scope, List<Path> dataDirectories, RecordKey peerKey)
            throws IOException, InterruptedException {
        List<Duration> durations = new ArrayList<>();
        for (Path dataDirectory : dataDirectories) {
            long startNanos = System.nanoTime();
            RouterProcess router = scope.openResource(() -> Devnet.start(List.of(dataDirectory), List.of()))
                    .getRouters()
                    .get(0);
            new ReadinessProbe(router.api(), peerKey).waitUntilReady(router::requireAlive);
            durations.add(Duration.ofNanos(System.nanoTime() - startNanos));
        }
        return TimingResult.of("process start to first answer", durations);
    }

    private void printTiming(TimingResult timing) {
        output.printRecord(timing, timing.formatLine());
    }
}
