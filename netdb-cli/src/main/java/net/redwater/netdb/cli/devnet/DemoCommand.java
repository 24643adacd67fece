package net.redwater.netdb.cli.devnet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import net.redwater.netdb.cli.api.ResultPrinter;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.config.ServiceKeyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code netdb demo}. It checks each answer, so it doubles as a smoke test of an installation. */
@Command(
        name = "demo",
        description = {
            "Publish and look up on a temporary local network, with failures.",
            "Starts a network of processes, publishes a service, looks it up from another router, kills 2 of its 8 closest floodfills, looks it up again, and cleans up."
        })
public final class DemoCommand implements Callable<Integer> {
    private static final int KILLED_FLOODFILL_COUNT = 2;

    /** The routers run for seconds, which is too short for the optimizing compiler to repay its CPU time. */
    private static final List<String> ROUTER_JAVA_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    private final ObjectNode report = JsonNodeFactory.instance.objectNode();

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            DevnetLayout layout = new DevnetLayout(
                    directory,
                    DevnetLayout.DEFAULT_FLOODFILL_COUNT,
                    DevnetLayout.DEFAULT_FLOODFILL_COUNT + DevnetLayout.DEFAULT_RELAY_COUNT);
            output.printText("Starting " + layout.routerCount() + " router processes on loopback, "
                    + layout.floodfillCount() + " of them floodfills");
            layout.prepareFiles(new NetworkOptions());
            Devnet devnet = scope.openResource(() -> Devnet.start(layout.getDataDirectories(), ROUTER_JAVA_OPTIONS));
            devnet.waitUntilReady();
            output.printText("  ready after " + getElapsedMillis(startNanos) + " ms");
            runSteps(devnet.getRouters(), directory.resolve("service.key"));
        }
        output.printResult(
                report, "Both lookups returned the published record. Stopped all routers and deleted their files.");
        return ExitCodes.SUCCESS;
    }

    private void runSteps(List<RouterProcess> routers, Path keyFile) throws IOException {
        RouterProcess publisher = routers.get(routers.size() - 1);
        RouterProcess reader = routers.get(routers.size() - 2);
        RouterProcess gateway = routers.get(routers.size() - 3);
        ServiceAddress address = ServiceKeyFile.create(keyFile).address();
        report.put("address", address.toString());
        JsonNode request = ServiceRecordOptions.createRequest(
                keyFile,
                new ServiceRecord(List.of(new EntryPoint(gateway.key(), 1, EntryPoint.RECORD_EXPIRY)), Map.of()));

        output.printText("Publishing a new service from " + publisher.getName() + "\n  address " + address);
        JsonNode saved = runOperation("publish", () -> publisher.api().publishRecord(request, CallTimeout.DEFAULT));

        output.printText("Looking it up from " + reader.getName() + ", through a tunnel of 3 relays");
        requireSameRecord(
                saved, runOperation("lookup", () -> reader.api().lookupRecord(address, null, CallTimeout.DEFAULT)));

        killClosestFloodfills(routers, reader.api().getReplicas(address).path("closest"));

        output.printText("Looking it up again");
        requireSameRecord(
                saved,
                runOperation("lookup_after_kill", () -> reader.api().lookupRecord(address, null, CallTimeout.DEFAULT)));
    }

    private JsonNode runOperation(String name, Supplier<JsonNode> operation) {
        long startNanos = System.nanoTime();
        JsonNode result = operation.get();
        long elapsedMillis = getElapsedMillis(startNanos);
        if (ResultPrinter.getExitCode(result) != ExitCodes.SUCCESS) {
            throw new UnavailableException(
                    name + " failed after " + elapsedMillis + " ms: " + ResultPrinter.formatSummary(result));
        }
        report.put(name + "_ms", elapsedMillis).set(name, result);
        output.printText("  " + ResultPrinter.formatResult(result) + "\n  took " + elapsedMillis + " ms");
        return result;
    }

    private void killClosestFloodfills(List<RouterProcess> routers, JsonNode closestKeys) {
        output.printText("Killing " + KILLED_FLOODFILL_COUNT + " of its " + closestKeys.size()
                + " closest floodfills with SIGKILL");
        ArrayNode killedKeys = report.putArray("killed");
        for (int index = 0; index < KILLED_FLOODFILL_COUNT; index++) {
            RecordKey key = RecordKey.parse(closestKeys.path(index).asText());
            RouterProcess router = routers.stream()
                    .filter(candidate -> candidate.key().equals(key))
                    .findFirst()
                    .orElseThrow();
            router.process().destroyForcibly().onExit().join();
            killedKeys.add(key.toString());
            output.printText(
                    "  killed " + router.getName() + " (pid " + router.process().pid() + ")");
        }
    }

    private static void requireSameRecord(JsonNode saved, JsonNode found) {
        if (!found.path("version").equals(saved.path("version"))
                || !found.path("entry_points").equals(saved.path("entry_points"))) {
            throw new IllegalStateException("lookup returned " + found + ", expected the record of " + saved);
        }
    }

    private static long getElapsedMillis(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    }
}
