package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** All routers restart with another network file, and keep the records that they stored under the previous one. */
class ReplacedNetworkFileTest {
    private static final long SHORTER_LIFETIME_MILLIS = 600_000;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(4).relayCount(4).start();
    private final NetworkParameters parameters = network.getDefinition().parameters();
    private final SimulatedRouter host = network.getRouter(4);
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord record = network.createRecord();

    @Test
    void liveRecordIsNotRejectedAfterTheLifetimeIsShortened() {
        assertSaved(host, service, record);
        restartRouters(parameters.networkId(), SHORTER_LIFETIME_MILLIS);

        assertThat(network.getRouter(5).lookup(service.address()))
                .isInstanceOfAny(OperationResult.Found.class, OperationResult.Unavailable.class);
    }

    @Test
    void hostReplacesItsRecordAfterTheLifetimeIsShortened() {
        assertSaved(host, service, record);
        restartRouters(parameters.networkId(), SHORTER_LIFETIME_MILLIS);

        RecordedPublication publication = RecordedPublication.start(host, service, record, HostRole.PRIMARY);
        network.advanceTime(60_000);

        assertThat(publication.results).last().isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void recordsOfThePreviousNetworkDoNotBlockCatchUp() {
        NetworkDefinition definition = restartRouters(parameters.networkId() + 1, parameters.serviceLifetimeMillis());
        SimulatedRouter floodfill = network.getRouter(0);

        floodfill.eraseDisk();
        floodfill.start(definition);
        network.advanceTime(60_000);

        assertThat(floodfill.getNode().getStatus().problems()).isEmpty();
    }

    private NetworkDefinition restartRouters(long networkId, long serviceLifetimeMillis) {
        NetworkDefinition previous = network.getDefinition();
        NetworkDefinition definition = new NetworkDefinition(
                new NetworkParameters(
                        networkId,
                        parameters.probationMillis(),
                        serviceLifetimeMillis,
                        parameters.routerLifetimeMillis(),
                        parameters.maxClockSkewMillis(),
                        parameters.addressPrefixRules()),
                previous.epochSchedule(),
                previous.founders(),
                previous.seeds());
        network.advanceTime(10_000);
        network.getRouters().forEach(router -> router.start(definition));
        network.runUntilHealthy();
        network.advanceTime(10_000);
        return definition;
    }
}
