package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Three primaries start together just after two witnesses have crashed, so that each store waits for its fan-out's timeout. */
class CompetingPrimariesTest {
    private static final int ROUND_COUNT = 16;

    @Test
    void primariesOfAPublicServiceSaveEveryPublish() {
        assertThat(countFailedPublishes(false)).as("failed publishes").isZero();
    }

    @Test
    void primariesOfAPrivateServiceSaveEveryPublish() {
        assertThat(countFailedPublishes(true)).as("failed publishes").isZero();
    }

    private static long countFailedPublishes(boolean isPrivate) {
        List<RecordedPublication> publications = new ArrayList<>();
        for (int seed = 1; seed <= ROUND_COUNT; seed++) {
            SimulatedNetwork network = SimulatedNetwork.builder()
                    .seed(seed)
                    .floodfillCount(10)
                    .relayCount(4)
                    .start();
            ServiceIdentity service = network.createService();
            ServiceRecord record =
                    isPrivate ? network.createRecord().withAuthorizedClients(List.of()) : network.createRecord();
            network.getSeniorReplicas(service.address()).subList(0, 2).forEach(SimulatedRouter::crash);
            for (SimulatedRouter host : network.getRouters().subList(10, 13)) {
                publications.add(RecordedPublication.start(host, service, record, HostRole.PRIMARY));
                network.advanceTime(seed * 100L);
            }
            network.advanceTime(10_000);
        }
        return publications.stream()
                .filter(publication -> !(publication.results.get(0) instanceof OperationResult.Saved))
                .count();
    }
}
