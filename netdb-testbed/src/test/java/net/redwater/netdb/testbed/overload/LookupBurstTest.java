package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client starts thousands of lookups at once, on an idle network with 40 ms links and the default bandwidth limit. */
class LookupBurstTest {
    private static final long BYTES_PER_SECOND = 2_048_000;
    private static final int BURST_COUNT = 4000;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(12)
            .relayCount(20)
            .linkRttMillis(40, 40)
            .start();
    private final SimulatedRouter origin = network.getRouter(20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void burstIsFoundAndDoesNotStallAnotherIdentity(boolean justStarted) {
        network.getRouters()
                .forEach(router ->
                        LimitedNetwork.restartRouter(router, BYTES_PER_SECOND, NodeOptions.DEFAULT_MAX_RECORD_COUNT));
        network.advanceTime(30_000);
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
