package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import org.junit.jupiter.api.Test;

class RemovedFloodfillTest {
    @Test
    void floodfillThatRestartsAfterItsRemovalStillHoldsItsRecords() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        network.advanceTime(1000);
        SimulatedRouter replica = network.getClosestReplicas(service.address()).get(0);
        replica.crash();
        network.advanceTime(120_000);
        // During this run, the floodfill persists the table that no longer lists it.
        replica.start();
        network.advanceTime(8000);

        replica.start();

        RouterNode node = replica.getNode();
        assertThat(node.getMembership()
                        .getTable()
                        .contains(replica.getIdentity().key()))
                .isFalse();
        assertThat(node.getStoredRecords().values())
                .extracting(SignedRecord::getKey)
                .contains(service.address().getKey());
    }
}
