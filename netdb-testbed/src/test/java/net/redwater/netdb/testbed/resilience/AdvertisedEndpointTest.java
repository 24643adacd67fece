package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Routers whose advertised endpoint is not reachable from everywhere. */
class AdvertisedEndpointTest {
    @Test
    void relayWithAnUnreachableEndpointIsUnhealthy() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter relay = network.addRouter(Reachability.PUBLIC, FloodfillMode.OFF);
        relay.updateOptions(options -> new NodeOptions(
                options.endpoint().withPort(1),
                options.reachability(),
                options.floodfillMode(),
                options.bandwidthBytesPerSecond(),
                options.maxRecordCount(),
                options.membershipCache()));
        relay.start();
        network.advanceTime(240_000);

        assertThat(relay.getNode().getStatus().problems())
                .as("problems of the unreachable relay")
                .isNotEmpty();
    }

    @Test
    void founderThatCannotReachItselfPublishes() {
        Set<Endpoint> unreachableEndpoints = new HashSet<>();
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(3)
                .customizer(new NodeCustomizer() {
                    @Override
                    public Environment customizeEnvironment(int routerIndex, Environment environment) {
                        return environment.withTransport((destination, datagram) -> {
                            if (routerIndex != 0 || !unreachableEndpoints.contains(destination)) {
                                environment.transport().send(destination, datagram);
                            }
                        });
                    }
                })
                .start();
        SimulatedRouter founder = network.getRouter(0);
        assertThat(network.awaitResult(callback -> founder.getNode().setOptions(Map.of("a", "1"), callback)))
                .isInstanceOf(OperationResult.Saved.class);

        unreachableEndpoints.add(founder.getContact().endpoint());

        assertThat(network.awaitResult(callback -> founder.getNode().setOptions(Map.of("a", "2"), callback)))
                .as("publish of the founder's own record")
                .isInstanceOf(OperationResult.Saved.class);
    }
}
