package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A last relay that reaches no floodfill answers every request with an empty response, so its tunnel stays healthy. */
class DisconnectedLastRelayTest {
    private static final int FLOODFILL_COUNT = 10;
    private static final int FAULTY_RELAY_COUNT = 5;

    private final Set<Endpoint> unreachableEndpoints = new HashSet<>();

    @Test
    @KnownIssue(bug = "82", failure = "failed publishes")
    void publishesSucceedWhileAMinorityOfTheRelaysReachesNoFloodfill() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .customizer(new LinkFilter())
                .start();
        network.advanceTime(40_000);
        SimulatedRouter publisher = network.getRouter(FLOODFILL_COUNT + FAULTY_RELAY_COUNT);
        network.getRouters()
                .subList(0, FLOODFILL_COUNT)
                .forEach(floodfill ->
                        unreachableEndpoints.add(floodfill.getContact().endpoint()));

        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            publisher.getPublisher(network.createService()).publish(network.createRecord(), results::add);
            network.advanceTime(500);
        }
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);

        assertThat(results).hasSize(200);
        assertThat(results)
                .filteredOn(result -> !(result instanceof OperationResult.Saved))
                .as("failed publishes")
                .isEmpty();
    }

    /** Drops the datagrams of the faulty relays to {@code unreachableEndpoints}. */
    private final class LinkFilter implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            if (routerIndex < FLOODFILL_COUNT || routerIndex >= FLOODFILL_COUNT + FAULTY_RELAY_COUNT) {
                return host;
            }
            Transport transport = (destination, datagram) -> {
                if (!unreachableEndpoints.contains(destination)) {
                    host.transport().send(destination, datagram);
                }
            };
            return new Environment(
                    host.clock(),
                    host.scheduler(),
                    host.random(),
                    host.crypto(),
                    transport,
                    host.storage(),
                    host.metrics());
        }
    }
}
