package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFoundByAll;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A saved record is on disk (R4), so it needs no surviving replica. */
class PowerLossTest {
    private static final int FLOODFILL_COUNT = 12;

    @Test
    void recordSurvivesPowerLossOfAllReplicasRightAfterItIsSaved() {
        // With these links, an acknowledgment sent before the 5 ms fsync would reach the publisher before it too.
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .linkRttMillis(0.1, 0.1)
                .start();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        ServiceIdentity service = network.createService();
        ServiceRecord body = network.createRecord();

        OperationResult result = network.awaitResult(callback -> network.getRouter(20)
                .getPublisher(service)
                .publish(body, callback.andThen(unused -> floodfills.forEach(SimulatedRouter::crash))));
        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        network.advanceTime(30_000);
        floodfills.forEach(SimulatedRouter::start);
        network.runUntilHealthy();

        assertFoundByAll(network, network.getRouters(), service, body);
    }
}
