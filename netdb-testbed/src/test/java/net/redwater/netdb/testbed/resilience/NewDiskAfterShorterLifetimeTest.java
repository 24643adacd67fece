package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A floodfill that does not remember a former, longer {@code service_lifetime} must still copy the records that were saved under it. */
class NewDiskAfterShorterLifetimeTest {
    private static final int FLOODFILL_COUNT = 5;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(4)
            .start();
    private final long lifetimeMillis = network.getDefinition().parameters().serviceLifetimeMillis();

    @Test
    void erasedFloodfillCatchesUpAfterTheLifetimeIsShortened() {
        assertErasedFloodfillCatchesUp(lifetimeMillis - 60_000);
    }

    @Test
    void erasedFloodfillCatchesUpWithTheSameLifetime() {
        assertErasedFloodfillCatchesUp(lifetimeMillis);
    }

    private void assertErasedFloodfillCatchesUp(long serviceLifetimeMillis) {
        SignedRecord record =
                assertSaved(network.getRouter(FLOODFILL_COUNT), network.createService(), network.createRecord());
        NetworkDefinition definition = restartRouters(serviceLifetimeMillis);

        SimulatedRouter floodfill = network.getRouter(0);
        floodfill.crash();
        floodfill.eraseDisk();
        floodfill.start(definition);
        network.advanceTime(70_000);

        assertThat(floodfill.getNode().getStoredRecords().values().stream().map(SignedRecord::getStamp))
                .as("records on the new disk")
                .contains(record.getStamp());
        network.runUntilHealthy();
    }

    private NetworkDefinition restartRouters(long serviceLifetimeMillis) {
        NetworkDefinition original = network.getDefinition();
        NetworkParameters parameters = original.parameters();
        NetworkDefinition definition = new NetworkDefinition(
                new NetworkParameters(
                        parameters.networkId(),
                        parameters.probationMillis(),
                        serviceLifetimeMillis,
                        parameters.routerLifetimeMillis(),
                        parameters.maxClockSkewMillis(),
                        parameters.addressPrefixRules()),
                original.epochSchedule(),
                original.founders(),
                original.seeds());
        network.getRouters().forEach(router -> router.start(definition));
        network.runUntilHealthy();
        network.advanceTime(5000);
        return definition;
    }
}
