package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Provisional answers prolong the lookup before a withdrawal, which must still carry the service's restriction. */
class ProvisionalWithdrawalTest {
    private static final int FLOODFILL_COUNT = 5;

    /** The failure depends on when the lookup's last attempt starts, so several round trips are needed. */
    private static final List<Integer> LINK_RTTS_MILLIS = List.of(175, 190, 205, 220);

    @Test
    void withdrawalKeepsTheRestrictionWhileOneFloodfillIsDown() {
        LINK_RTTS_MILLIS.forEach(rttMillis -> assertWithdrawalKeepsTheRestriction(rttMillis, 1));
    }

    @Test
    void withdrawalKeepsTheRestrictionAfterARestartWithoutOneFloodfill() {
        LINK_RTTS_MILLIS.forEach(rttMillis -> assertWithdrawalKeepsTheRestriction(rttMillis, FLOODFILL_COUNT));
    }

    /** Of the {@code crashCount} floodfills that crash, all but the first restart. */
    private static void assertWithdrawalKeepsTheRestriction(int linkRttMillis, int crashCount) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .linkRttMillis(linkRttMillis, linkRttMillis)
                .start();
        ServiceIdentity service = network.createService();
        ServiceRecord privateRecord = network.createRecord().withAuthorizedClients(List.of());
        assertThat(publishRecord(network, FLOODFILL_COUNT, service, privateRecord))
                .isInstanceOf(OperationResult.Saved.class);
        network.getRouters().subList(0, crashCount).forEach(SimulatedRouter::crash);
        network.advanceTime(3000);
        network.getRouters().subList(1, crashCount).forEach(SimulatedRouter::start);
        network.advanceTime(20_000);

        Publisher publisher = network.getRouter(FLOODFILL_COUNT + 1).getPublisher(service);
        OperationResult withdrawal = network.awaitResult(publisher::withdraw);

        assertThat(withdrawal).isInstanceOf(OperationResult.Saved.class);
        assertThat(publishRecord(network, FLOODFILL_COUNT + 2, service, network.createRecord()))
                .as("publish without a list, on links of %d ms", linkRttMillis)
                .isInstanceOf(OperationResult.Rejected.class);
    }

    private static OperationResult publishRecord(
            SimulatedNetwork network, int routerIndex, ServiceIdentity service, ServiceRecord record) {
        Publisher publisher = network.getRouter(routerIndex).getPublisher(service);
        return network.awaitResult(
                callback -> publisher.publishService(record, ReaderPolicy.KEEP_RESTRICTION, callback));
    }
}
