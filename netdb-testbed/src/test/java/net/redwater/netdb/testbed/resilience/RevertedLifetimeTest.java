package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A withdrawal that was saved under a shorter {@code service_lifetime} must outlast the return to the longer one. */
class RevertedLifetimeTest {
    private static final int FLOODFILL_COUNT = 4;
    private static final long LIFETIME_MILLIS = 660_000;
    private static final long ROTATION_MILLIS = 700_000;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(4)
            .parameters(new NetworkParameters(1, 60_000, LIFETIME_MILLIS, LIFETIME_MILLIS, 5000, false))
            .epochSchedule(new EpochSchedule.Periodic(ROTATION_MILLIS, ROTATION_MILLIS))
            .start();
    private final SimulatedRouter host = network.getRouter(FLOODFILL_COUNT);
    private final SimulatedRouter reader = network.getRouter(FLOODFILL_COUNT + 1);

    @Test
    void withdrawnServiceIsNotFoundAfterTheLifetimeIsReverted() {
        assertWithdrawalsLast(30_000);
    }

    @Test
    void withdrawnServiceIsNotFoundWithTheSameLifetime() {
        assertWithdrawalsLast(LIFETIME_MILLIS);
    }

    private void assertWithdrawalsLast(long temporaryLifetimeMillis) {
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(12).toList();
        services.forEach(service -> assertSaved(host, service, network.createRecord()));

        restartRouters(temporaryLifetimeMillis);
        for (ServiceIdentity service : services) {
            assertThat(network.awaitResult(host.getPublisher(service)::withdraw))
                    .isInstanceOf(OperationResult.Saved.class);
            assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
        }
        restartRouters(LIFETIME_MILLIS);

        // By then most keys have rotated, and the withdrawn records have not expired.
        network.advanceTime(450_000);
        for (ServiceIdentity service : services) {
            assertThat(reader.lookup(service.address()))
                    .as("lookup of a withdrawn service")
                    .isNotInstanceOf(OperationResult.Found.class);
        }
    }

    private void restartRouters(long serviceLifetimeMillis) {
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
    }
}
