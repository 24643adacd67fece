package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.OPERATION_TIMEOUT_MILLIS;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Publishes of one service that are in progress at the same time. */
class OverlappingPublishTest {
    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter publisher = network.getRouter(20);
    private final List<OperationResult> results = new ArrayList<>();

    @Test
    void saveOfALaterVersionEndsTheEarlierCalls() {
        List<SimulatedRouter> replicas = network.getClosestReplicas(service.address());
        replicas.forEach(replica -> replica.setPaused(true));
        startPublishes(3);
        network.advanceTime(6000);
        assertThat(results).isEmpty();
        replicas.forEach(replica -> replica.setPaused(false));

        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);

        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertFound(network.getRouter(22), service, body);
    }

    @Test
    void burstOfPublishesStoresFewOfItsVersions() {
        long previousCount = countStoredVersions();
        startPublishes(100);
        network.runUntil(() -> results.size() == 100, OPERATION_TIMEOUT_MILLIS);

        assertThat(results).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(results.stream()
                        .map(result -> result.getServedRecord().getHeader().version()))
                .isSorted();
        assertThat(countStoredVersions() - previousCount).isBetween(1L, 20L);
    }

    private long countStoredVersions() {
        SimulatedRouter replica = network.getClosestReplicas(service.address()).get(0);
        return replica.getMetrics().getCounter("floodfill_stored_records", "").getValue();
    }

    private void startPublishes(int count) {
        for (int index = 0; index < count; index++) {
            publisher.getPublisher(service).publish(network.createRecord(), results::add);
        }
    }
}
