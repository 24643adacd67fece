package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A version under a shortened lifetime expires before the record that it replaces. The network then returns to the longer lifetime. */
class RestoredLifetimeTest {
    private static final int FLOODFILL_COUNT = 8;
    private static final long SHORTER_LIFETIME_MILLIS = 60_000;

    private long rotationMillis = Long.MAX_VALUE;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(4)
            .epochSchedule((key, wallTimeMillis) -> wallTimeMillis < rotationMillis ? 0 : 1)
            .start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter host = network.getRouter(FLOODFILL_COUNT);

    @Test
    void recordDoesNotReturnInAnEpochThatOnlyItsLongerLifetimeReaches() {
        rotationMillis = network.getTimeMillis() + 300_000;
        assertSaved(host, service, network.createRecord());

        startWithShorterLifetime(network.getRouters());
        assertThat(network.awaitResult(host.getPublisher(service)::withdraw)).isInstanceOf(OperationResult.Saved.class);

        assertNotFoundUnderRestoredLifetime();
    }

    @Test
    void recordDoesNotReturnWithAReplicaThatMissedItsSuccessor() {
        assertSaved(host, service, network.createRecord());
        network.getRouter(0).crash();
        List<SimulatedRouter> runningRouters =
                network.getRouters().subList(1, network.getRouters().size());

        startWithShorterLifetime(runningRouters);
        assertSaved(host, service, network.createRecord());
        startWithShorterLifetime(runningRouters);

        assertNotFoundUnderRestoredLifetime();
    }

    private void assertNotFoundUnderRestoredLifetime() {
        // Beyond the retention of the shorter lifetime.
        network.advanceTime(300_000);
        network.getRouters().forEach(router -> router.start(network.getDefinition()));
        for (int count = 0; count < 15; count++) {
            network.advanceTime(20_000);
            assertThat(network.getRouter(FLOODFILL_COUNT + 1).lookup(service.address()))
                    .isNotInstanceOf(OperationResult.Found.class);
        }
        assertThat(network.getRouter(FLOODFILL_COUNT + 1).lookup(service.address()))
                .isInstanceOf(OperationResult.NotFound.class);
    }

    private void startWithShorterLifetime(List<SimulatedRouter> routers) {
        NetworkDefinition definition =
                StandbyAfterShorterLifetimeTest.shortenLifetime(network.getDefinition(), SHORTER_LIFETIME_MILLIS);
        routers.forEach(router -> router.start(definition));
        network.advanceTime(20_000);
    }
}
