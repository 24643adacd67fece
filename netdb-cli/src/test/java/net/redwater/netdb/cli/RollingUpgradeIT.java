package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.MixedNetwork.NEXT_RELEASE;
import static net.redwater.netdb.cli.MixedNetwork.THIS_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import net.redwater.netdb.cli.MixedNetwork.Node;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.VersionRange;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.LaterRelease.Event;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades real processes one by one under load, goes back halfway, and finishes. */
final class RollingUpgradeIT {
    private static final int CALLER_COUNT = 3;
    private static final long CALL_INTERVAL_MILLIS = 200;

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private volatile boolean stopped;

    @TempDir
    private Path directory;

    @Test
    void noCallFailsDuringAnUpgradeThatGoesBackHalfway() throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(CALLER_COUNT);
        try (MixedNetwork network = new MixedNetwork(directory, 5, 5)) {
            network.startRouters(node -> THIS_RELEASE);
            for (Node node : network.getNodes()) {
                node.waitUntilHealthy();
            }
            List<Future<?>> callers = new ArrayList<>();
            for (Node host : network.relays.subList(0, CALLER_COUNT)) {
                callers.add(executor.submit(() -> runCalls(host, network.getNodes())));
            }

            upgradeNetwork(network);

            stopped = true;
            for (Future<?> caller : callers) {
                caller.get();
            }
            System.out.println(callCount + " calls during the rolling upgrade");
            assertThat(failures).as("failures of %s calls", callCount).isEmpty();
        } finally {
            executor.shutdownNow();
        }
    }

    private void upgradeNetwork(MixedNetwork network) throws Exception {
        List<Node> floodfills = network.floodfills;
        Node observer = floodfills.get(0);
        restartAs(network.relays.subList(0, 2), NEXT_RELEASE);
        restartAs(floodfills.subList(0, 3), NEXT_RELEASE);
        for (Event event : List.of(
                Event.FIELD_IN_REQUEST, Event.FIELD_IN_REPLY, Event.REQUEST_SERVED, Event.REQUEST_UNSUPPORTED)) {
            observer.waitForOutput(event);
        }
        assertThat(observer.readOutput()).as("with 3 of 5 upgraded").doesNotContain("FEATURE_");

        restartAs(floodfills.subList(3, 4), NEXT_RELEASE);
        observer.waitForOutput(Event.FEATURE_SERVED);
        observer.waitForOutput(Event.FEATURE_UNSUPPORTED);
        assertThat(network.relays
                        .get(4)
                        .api
                        .lookupRecord(observer.key, null, CallTimeout.DEFAULT)
                        .at("/router/max_version")
                        .asInt())
                .as("the record of a new router, read by an old one")
                .isEqualTo(NEXT_RELEASE.max());

        restartAs(List.of(floodfills.get(3), floodfills.get(2), network.relays.get(1)), THIS_RELEASE);
        waitForActiveVersion(observer, THIS_RELEASE);

        restartAs(floodfills.subList(2, 5), NEXT_RELEASE);
        restartAs(network.relays.subList(1, 5), NEXT_RELEASE);
        for (Node node : network.getNodes()) {
            waitForActiveVersion(node, NEXT_RELEASE);
            assertThat(node.api.getStatus().at("/peers/floodfill_count").asInt())
                    .isEqualTo(floodfills.size());
        }
    }

    /** Each stage of the upgrade is under load: the next restart waits for further calls. */
    private void restartAs(List<Node> nodes, VersionRange release) throws Exception {
        for (Node node : nodes) {
            node.restartAs(release);
            int minCallCount = callCount.get() + 2 * CALLER_COUNT;
            node.waitForStatus("further calls have ended", status -> callCount.get() >= minCallCount);
        }
    }

    private static void waitForActiveVersion(Node node, VersionRange release) throws Exception {
        node.waitForStatus(
                "version " + release.max() + " is active",
                status -> status.at("/protocol/active_version").asInt() == release.max());
    }

    /** Publishes new versions of one service on {@code host}, and reads each on another of {@code readers}. */
    private Void runCalls(Node host, List<Node> readers) throws Exception {
        Path keyFile = directory.resolve(host.key + ".key");
        ServiceAddress address = ServiceKeyFile.create(keyFile).address();
        for (int index = 0; !stopped; index++) {
            JsonNode request = ServiceRecordOptions.createRequest(
                    keyFile, new ServiceRecord(List.of(), Map.of("index", String.valueOf(index))));
            JsonNode saved = runCall(host, "SAVED", api -> api.publishRecord(request, CallTimeout.DEFAULT));
            JsonNode found = runCall(
                    selectReader(readers, index), "FOUND", api -> api.lookupRecord(address, null, CallTimeout.DEFAULT));
            if (!found.path("options").equals(saved.path("options"))) {
                failures.add("lookup gave " + found + " after " + saved);
            }
            Thread.sleep(CALL_INTERVAL_MILLIS);
        }
        return null;
    }

    /** Skips a router that is restarting, so that the load continues. */
    private static Node selectReader(List<Node> readers, int index) {
        Node reader = readers.get(index % readers.size());
        return reader.isRestarting() ? readers.get((index + 1) % readers.size()) : reader;
    }

    private JsonNode runCall(Node node, String expectedStatus, Function<ApiClient, JsonNode> call) {
        node.getCallLock().lock();
        try {
            JsonNode result = call.apply(node.api);
            if (!result.path("status").asText().equals(expectedStatus)) {
                failures.add("call " + callCount + " gave " + result + ", expected " + expectedStatus);
            }
            callCount.incrementAndGet();
            return result;
        } finally {
            node.getCallLock().unlock();
        }
    }
}
