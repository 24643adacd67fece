package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Every floodfill is full when the keys rotate. */
class FullStoreRotationTest {
    private static final long RENEWAL_INTERVAL_MILLIS = 600_000;

    private long rotationMillis = Long.MAX_VALUE;

    @Test
    void replicasOfBothEpochsTakeRenewalsAndNoNewKey() {
        SimulatedNetwork network = startNetwork(4);

        SimulatedRouter host = network.getRouter(4);
        ServiceIdentity service = network.createService();
        assertThat(host.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        fillStores(network, 4, 5 * RENEWAL_INTERVAL_MILLIS / 2);

        for (int count = 0; count < 4; count++) {
            network.advanceTime(RENEWAL_INTERVAL_MILLIS);
            assertThat(host.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
            assertThat(network.getRouter(5).lookup(service.address())).isInstanceOf(OperationResult.Found.class);
        }
        assertThat(network.getRouter(4).publish(network.createService(), network.createRecord()))
                .isInstanceOf(OperationResult.Busy.class);
    }

    /** To a floodfill that holds no version of the record, its renewal looks like any new key. */
    @Test
    @KnownIssue(bug = "75", failure = "renewal")
    void replicasOfOnlyTheNextEpochTakeRenewals() {
        SimulatedNetwork network = startNetwork(48);
        SimulatedRouter host = network.getRouter(48);
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(4).toList();
        services.forEach(service ->
                assertThat(host.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class));
        fillStores(network, 48, 750_000);
        network.advanceTime(60_000);

        services.forEach(service -> assertThat(host.publish(service, network.createRecord()))
                .as("renewal")
                .isInstanceOf(OperationResult.Saved.class));
    }

    private SimulatedNetwork startNetwork(int floodfillCount) {
        return SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .relayCount(4)
                .epochSchedule((key, wallTimeMillis) -> wallTimeMillis < rotationMillis ? 0 : 1)
                .start();
    }

    private void fillStores(SimulatedNetwork network, int floodfillCount, long rotationDelayMillis) {
        network.advanceTime(45_000);
        rotationMillis = network.getTimeMillis() + rotationDelayMillis;
        network.getRouters()
                .subList(0, floodfillCount)
                .forEach(router -> LimitedNetwork.restartRouter(router, NodeOptions.UNLIMITED_BANDWIDTH, 1));
    }
}
