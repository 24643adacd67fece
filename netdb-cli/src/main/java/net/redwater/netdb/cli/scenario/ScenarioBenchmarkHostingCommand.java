package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.devnet.Devnet;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.devnet.ReadinessProbe;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.cli.scenario.HostingBenchmark.Interface;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.ServiceRegistry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark-hosting",
        description =
                "Time batches of registrations and withdrawals through each interface on a temporary devnet, and look every service up. Needs Linux.")
final class ScenarioBenchmarkHostingCommand implements Callable<Integer> {
    private static final int PEER_COUNT = DevnetLayout.DEFAULT_FLOODFILL_COUNT + DevnetLayout.DEFAULT_RELAY_COUNT;
    private static final long POLL_INTERVAL_MILLIS = 3000;
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(10);

    /** The CPU time and the memory are those of the host's process so far, or 0 for the Java API, whose router runs in this one. */
    private record Measurement(
            String name,
            int serviceCount,
            double seconds,
            long failedCount,
            long wrongLookupCount,
            long hostCpuSeconds,
            long hostPeakMebibytes) {}

    @Option(
            names = "--services",
            split = ",",
            paramLabel = "COUNT",
            defaultValue = "10,10000",
            description = "The sizes of the batches. Default: ${DEFAULT-VALUE}.")
    private List<Integer> serviceCounts;

    @Option(
            names = "--interfaces",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "JAVA,HTTP,COMMAND",
            description = "Default: ${DEFAULT-VALUE}.")
    private List<Interface> interfaces;

    @Option(
            names = "--restart",
            description =
                    "Before the last withdrawal, kill the host's process, wait for a service lifetime, and time the return of all services.")
    private boolean restartsHost;

    @Mixin
    private NetworkOptions networkOptions;

    @Mixin
    private Output output;

    private boolean hasFailure;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (serviceCounts.stream().anyMatch(count -> count < 1 || count > ServiceRegistry.MAX_SERVICE_COUNT)) {
            throw new IllegalArgumentException(
                    "--services is " + serviceCounts + ", expected 1 to " + ServiceRegistry.MAX_SERVICE_COUNT);
        }
        Interface lastInterface = interfaces.get(interfaces.size() - 1);
        if (restartsHost && lastInterface == Interface.JAVA) {
            throw new IllegalArgumentException("--restart needs HTTP or COMMAND as the last of --interfaces");
        }
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            DevnetLayout layout = new DevnetLayout(directory, DevnetLayout.DEFAULT_FLOODFILL_COUNT, PEER_COUNT + 2);
            layout.prepareFiles(networkOptions);
            List<Path> dataDirectories = layout.getDataDirectories();
            output.printProgress("Starting " + (PEER_COUNT + 1) + " router processes");
            Devnet devnet =
                    scope.openResource(() -> Devnet.start(dataDirectories.subList(0, PEER_COUNT + 1), List.of()));
            Router router = scope.openResource(() -> Router.start(dataDirectories.get(PEER_COUNT + 1)));
            devnet.waitUntilReady();
            RouterProcess host = devnet.getRouters().get(PEER_COUNT);
            for (int index = 0; index < serviceCounts.size(); index++) {
                HostingBenchmark benchmark =
                        new HostingBenchmark(router, host.dataDirectory(), serviceCounts.get(index));
                for (Interface api : interfaces) {
                    long startNanos = System.nanoTime();
                    printMeasurement(
                            api + " register", startNanos, benchmark.registerServices(api), benchmark, api, host);
                    if (restartsHost && api == lastInterface && index == serviceCounts.size() - 1) {
                        host = restartHost(scope, host, benchmark, router);
                    }
                    startNanos = System.nanoTime();
                    printMeasurement(
                            api + " withdraw", startNanos, benchmark.withdrawServices(api), benchmark, api, host);
                }
            }
        }
        return hasFailure ? ExitCodes.NEGATIVE_RESULT : ExitCodes.SUCCESS;
    }

    private RouterProcess restartHost(
            ShutdownScope scope, RouterProcess host, HostingBenchmark benchmark, Router router)
            throws IOException, InterruptedException {
        host.process().destroyForcibly().waitFor();
        long lifetimeMillis = router.getNetwork().parameters().serviceLifetimeMillis();
        output.printProgress("Waiting " + lifetimeMillis / 1000 + " s for the records to expire");
        Thread.sleep(lifetimeMillis + POLL_INTERVAL_MILLIS);
        long startNanos = System.nanoTime();
        RouterProcess newHost = scope.openResource(() -> Devnet.start(List.of(host.dataDirectory()), List.of()))
                .getRouters()
                .get(0);
        long savedCount = 0;
        while (savedCount < benchmark.getServiceCount() && System.nanoTime() - startNanos < RESTART_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            newHost.requireAlive();
            savedCount = countSavedServices(newHost);
            output.printProgress(
                    Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + " s: " + savedCount + " saved");
        }
        printMeasurement("restart", startNanos, savedCount, benchmark, Interface.HTTP, newHost);
        new ReadinessProbe(newHost.api(), null).waitUntilReady(newHost::requireAlive);
        return newHost;
    }

    private static long countSavedServices(RouterProcess host) {
        try {
            JsonNode services = host.api().listServices().path("services");
            return services.valueStream()
                    .filter(service -> HostingBenchmark.isSaved(service.path("last_result")))
                    .count();
        } catch (UnavailableException starting) {
            return 0;
        }
    }

    private void printMeasurement(
            String name,
            long startNanos,
            long savedCount,
            HostingBenchmark benchmark,
            Interface api,
            RouterProcess host)
            throws IOException, InterruptedException {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        boolean usesHost = api != Interface.JAVA;
        Measurement measurement = new Measurement(
                name,
                benchmark.getServiceCount(),
                seconds,
                benchmark.getServiceCount() - savedCount,
                benchmark.countWrongLookups(),
                usesHost
                        ? host.process().info().totalCpuDuration().orElseThrow().toSeconds()
                        : 0,
                usesHost ? ScenarioBenchmarkMemoryCommand.readMebibytes(host, "VmHWM:") : 0);
        hasFailure |= measurement.failedCount() + measurement.wrongLookupCount() > 0;
        output.printRecord(
                measurement,
                String.format(
                        Locale.ROOT,
                        "%-16s %5d services in %6.2f s, %d not saved, %d wrong lookups; host: %d s of CPU, peak %d MiB",
                        name,
                        measurement.serviceCount(),
                        seconds,
                        measurement.failedCount(),
                        measurement.wrongLookupCount(),
                        measurement.hostCpuSeconds(),
                        measurement.hostPeakMebibytes()));
    }
}
