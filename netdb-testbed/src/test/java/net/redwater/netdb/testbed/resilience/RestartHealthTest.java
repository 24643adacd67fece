package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

class RestartHealthTest {
    @Test
    void restartedFloodfillsAcceptStoresOnceTheyAreHealthy() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().linkRttMillis(2, 4).start();
        SimulatedRouter host = network.getRouter(20);
        ServiceIdentity service = network.createService();
        DirectoryAssertions.assertSaved(host, service, network.createRecord());
        List<SimulatedRouter> floodfills = network.getRouters().stream()
                .filter(router -> router.getNode().getStatus().role() == NodeStatus.Role.FLOODFILL)
                .toList();
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        long startMillis = network.getTimeMillis();

        DirectoryAssertions.assertSaved(host, service, network.createRecord());

        assertThat(network.getTimeMillis() - startMillis)
                .as("duration of a publish once all routers are healthy")
                .isLessThan(200);
    }
}
