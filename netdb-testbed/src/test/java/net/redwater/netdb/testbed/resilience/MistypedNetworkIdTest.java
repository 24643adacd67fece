package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A short run with another {@code network_id} must not delete the floodfills' retirements. */
class MistypedNetworkIdTest {
    private static final int FLOODFILL_COUNT = 4;
    private static final long NETWORK_ID = 1;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(4)
            .parameters(createParameters(NETWORK_ID))
            .start();

    @Test
    void keyStaysRetiredAfterAStartWithAnotherNetworkId() {
        assertKeyStaysRetired(NETWORK_ID + 1);
    }

    @Test
    void keyStaysRetiredAfterAStartWithTheSameNetworkId() {
        assertKeyStaysRetired(NETWORK_ID);
    }

    private void assertKeyStaysRetired(long temporaryNetworkId) {
        ServiceIdentity service = network.createService();
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(Duration.ofDays(1));
        ServiceIdentity retiredKey =
                service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
        assertThat(network.awaitResult(network.getRouter(FLOODFILL_COUNT).getPublisher(service)::withdraw))
                .isInstanceOf(OperationResult.Saved.class);
        // The retention of 40 s and a sweep.
        network.advanceTime(75_000);

        NetworkDefinition original = network.getDefinition();
        NetworkDefinition temporary = new NetworkDefinition(
                createParameters(temporaryNetworkId), original.epochSchedule(), original.founders(), original.seeds());
        network.getRouters().forEach(SimulatedRouter::crash);
        network.getRouters().subList(0, FLOODFILL_COUNT).forEach(floodfill -> floodfill.start(temporary));
        network.advanceTime(2000);
        network.getRouters().forEach(router -> router.start(original));
        network.runUntilHealthy();
        network.advanceTime(15_000);

        assertThat(network.getRouter(FLOODFILL_COUNT + 1).publish(retiredKey, network.createRecord()))
                .as("publish with a retired key")
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
    }

    private static NetworkParameters createParameters(long networkId) {
        return new NetworkParameters(networkId, 60_000, 30_000, 3_600_000, 5000, false);
    }
}
