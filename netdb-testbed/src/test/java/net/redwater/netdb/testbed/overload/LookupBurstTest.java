package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedNetworkBuilder;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client starts thousands of lookups at once, on an idle network with 40 ms links and the default bandwidth limit. */
class LookupBurstTest {
    private static final long BYTES_PER_SECOND = 2_048_000;
    private static final int BURST_COUNT = 4000;

    private SimulatedNetwork network;
    private SimulatedRouter origin;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void burstIsFoundAndDoesNotStallAnotherIdentity(boolean justStarted) {
        startNetwork(SimulatedNetwork.builder().linkRttMillis(40, 40));
        List<ServiceIdentity> services = publishServices();
        if (justStarted) {
            origin.start();
        }
        DirectoryClient otherClient = origin.getNode().createClient("other");
        if (!justStarted) {
            network.advanceTime(2000);
        }
        long usualMillis = justStarted ? 0 : measureSlowestLookupMillis(otherClient, services.get(0));

        List<OperationResult> results = new ArrayList<>();
        services.forEach(service -> origin.getClient().lookup(service.address(), results::add));
        long slowestMillis = measureSlowestLookupMillis(otherClient, services.get(0));
        network.advanceTime(10_000);

        assertThat(results.stream()
                        .filter(OperationResult.Found.class::isInstance)
                        .count())
                .isEqualTo(BURST_COUNT);
        assertThat(slowestMillis).isLessThanOrEqualTo(justStarted ? 1000 : 2 * usualMillis);
    }

    /** A record's verification takes 1 ms, as in a cold JVM with half of a core, so the burst needs 4 s of the origin's processor. */
    @Test
    void burstIsFoundOnASlowProcessorJustAfterItsStart() {
        List<OperationResult.Status> statuses = startBurstOnNewRouter(500);
        network.advanceTime(10_000);

        assertThat(Collections.frequency(statuses, OperationResult.Status.FOUND))
                .isEqualTo(BURST_COUNT);
    }

    /** A record's verification takes 0.5 ms, as in a cold JVM, so the burst needs all of the 2 s for which the origin runs. */
    @Test
    @KnownIssue(bug = "1143", failure = "records found with a fifth of a core")
    void burstIsFoundOnAFifthOfACore() {
        List<OperationResult.Status> statuses = startBurstOnNewRouter(250);
        for (int periodIndex = 0; periodIndex < 100; periodIndex++) {
            origin.setPaused(true);
            network.advanceTime(80);
            origin.setPaused(false);
            network.advanceTime(20);
        }

        assertThat(statuses).hasSize(BURST_COUNT).contains(OperationResult.Status.FOUND);
        assertThat(Collections.frequency(statuses, OperationResult.Status.FOUND))
                .as("records found with a fifth of a core")
                .isEqualTo(BURST_COUNT);
    }

    /** Returns the list that collects the results. A verification costs twice {@code keyAgreementMicros}. */
    private List<OperationResult.Status> startBurstOnNewRouter(int keyAgreementMicros) {
        ProcessorSettings defaults = ProcessorSettings.DEFAULT;
        startNetwork(SimulatedNetwork.builder()
                .linkRttMillis(80, 80)
                .processor(new ProcessorSettings(
                        defaults.hostCount(),
                        15,
                        keyAgreementMicros,
                        1,
                        1,
                        1,
                        false,
                        defaults.transitMicros(),
                        defaults.steal(),
                        defaults.stalls(),
                        defaults.impairments())));
        List<ServiceIdentity> services = publishServices();
        origin.start();

        List<OperationResult.Status> statuses = new ArrayList<>();
        services.forEach(
                service -> origin.getClient().lookup(service.address(), result -> statuses.add(result.getStatus())));
        return statuses;
    }

    private void startNetwork(SimulatedNetworkBuilder builder) {
        network = builder.floodfillCount(12).relayCount(20).start();
        origin = network.getRouter(20);
        network.getRouters()
                .forEach(router ->
                        LimitedNetwork.restartRouter(router, BYTES_PER_SECOND, NodeOptions.DEFAULT_MAX_RECORD_COUNT));
        network.advanceTime(30_000);
    }

    private List<ServiceIdentity> publishServices() {
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(BURST_COUNT).toList();
        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < BURST_COUNT; index++) {
            network.getRouter(21 + index % 10)
                    .getPublisher(services.get(index))
                    .publish(network.createRecord(), results::add);
            network.advanceTime(5);
        }
        network.advanceTime(10_000);
        assertThat(results).hasSize(BURST_COUNT).hasOnlyElementsOfType(OperationResult.Saved.class);
        return services;
    }

    /** Makes 20 lookups in a row. */
    private long measureSlowestLookupMillis(DirectoryClient client, ServiceIdentity service) {
        long slowestMillis = 0;
        for (int count = 0; count < 20; count++) {
            long startMillis = network.getTimeMillis();
            assertThat(network.awaitResult(callback -> client.lookup(service.address(), callback)))
                    .isInstanceOf(OperationResult.Found.class);
            slowestMillis = Math.max(slowestMillis, network.getTimeMillis() - startMillis);
        }
        return slowestMillis;
    }
}
