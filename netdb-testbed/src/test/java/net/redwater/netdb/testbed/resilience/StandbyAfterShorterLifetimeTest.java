package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Readers stop returning a record after the current lifetime, so a standby must take over by then. */
class StandbyAfterShorterLifetimeTest {
    private static final long SHORTER_LIFETIME_MILLIS = 300_000;

    @Test
    void standbyReplacesARecordOfTheFormerLifetime() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(4).relayCount(4).start();
        SimulatedRouter primary = network.getRouter(4);
        ServiceIdentity service = network.createService();
        assertSaved(primary, service, network.createRecord());
        NetworkDefinition definition = shortenLifetime(network.getDefinition(), SHORTER_LIFETIME_MILLIS);
        network.getRouters().forEach(router -> router.start(definition));
        network.runUntilHealthy();

        RecordedPublication.start(network.getRouter(5), service, network.createRecord(), HostRole.STANDBY);
        network.advanceTime(SHORTER_LIFETIME_MILLIS + 60_000);

        assertThat(network.getRouter(6).lookup(service.address()))
                .as("lookup after the shorter lifetime")
                .isInstanceOf(OperationResult.Found.class);
    }

    static NetworkDefinition shortenLifetime(NetworkDefinition previous, long lifetimeMillis) {
        NetworkParameters parameters = previous.parameters();
        return new NetworkDefinition(
                new NetworkParameters(
                        parameters.networkId(),
                        parameters.probationMillis(),
                        lifetimeMillis,
                        parameters.routerLifetimeMillis(),
                        parameters.maxClockSkewMillis(),
                        parameters.addressPrefixRules()),
                previous.epochSchedule(),
                previous.founders(),
                previous.seeds());
    }
}
