package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Calls that end UNAVAILABLE although success would be right, because it would be wrong in another history that looks the same. */
class RefusedCallsTest {
    @Test
    @KnownIssue(bug = "1139", failure = "lookup among 6 restarted replicas")
    void closestGroupServesALiveRecordWhileNoTableCanBeRefreshed() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(24).relayCount(24).start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        assertSaved(network.getRouter(30), service, network.createRecord());
        List<SimulatedRouter> survivors =
                network.getClosestReplicas(service.address()).subList(0, 6);
        network.advanceTime(1000);
        network.getRouters().subList(0, 24).forEach(SimulatedRouter::crash);
        network.advanceTime(60_000);
        survivors.forEach(SimulatedRouter::start);
        network.advanceTime(5000);

        assertThat(network.getRouter(31).lookup(service.address()))
                .as("lookup among 6 restarted replicas")
                .isInstanceOf(OperationResult.Found.class);
    }

    @Test
    @KnownIssue(bug = "1153", failure = "publish on the successors")
    void successorsWithoutASourceServeTheNextPublish() {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(60).start();
        ServiceIdentity service = network.createService();
        SimulatedRouter host = network.getRouter(60);
        assertSaved(host, service, network.createRecord());
        crashReplicas(network, service);
        network.advanceTime(200_000);
        ServiceRecord body = network.createRecord();

        assertThat(host.publish(service, body))
                .as("publish on the successors")
                .isInstanceOf(OperationResult.Saved.class);
        DirectoryAssertions.assertFound(network.getRouter(61), service, body);
    }

    @Test
    @KnownIssue(bug = "1153", failure = "lookup by router 61")
    void serviceIsRepublishedWhenItsReplicasHaveLeftTheTable() {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(60).start();
        ServiceIdentity service = network.createService();
        ServiceRecord body = network.createRecord();
        network.getRouter(60).getPublisher(service).keepAlive(() -> body, new PublicationListener() {});
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        crashReplicas(network, service);
        network.advanceTime(240_000);

        DirectoryAssertions.assertFound(network.getRouter(61), service, body);
    }

    /** Each error is within the skew of 60 s, but the record is dated 70 s ahead of the reader. */
    @Test
    @KnownIssue(bug = "1154", failure = "lookup by router 21")
    void recordIsFoundIfTwoToleratedClockErrorsAddUpBeyondTheSkew() {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(12).start();
        ServiceIdentity service = network.createService();
        ServiceRecord body = network.createRecord();
        stepClocks(network, 50_000);
        network.advanceTime(5000);
        assertSaved(network.getRouter(20), service, body);
        stepClocks(network, -50_000);
        network.advanceTime(3000);
        stepClocks(network, -30_000);

        DirectoryAssertions.assertFound(network.getRouter(21), service, body);
    }

    @Test
    @KnownIssue(bug = "1154", failure = "lookup of the expired record")
    void readerWithASlowClockReportsAnExpiredRecordAsAbsent() {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(12).start();
        ServiceIdentity service = network.createService();
        SimulatedRouter reader = network.getRouter(21);
        assertSaved(network.getRouter(20), service, network.createRecord());
        reader.stepClock(-120_000);
        network.advanceTime(11 * 60_000 + 5000);

        assertThat(reader.lookup(service.address()))
                .as("lookup of the expired record")
                .isInstanceOf(OperationResult.NotFound.class);
    }

    private static void stepClocks(SimulatedNetwork network, long stepMillis) {
        network.getRouters().forEach(router -> router.stepClock(stepMillis));
    }

    private static void crashReplicas(SimulatedNetwork network, ServiceIdentity service) {
        network.resolveContacts(network.getRouter(0)
                        .getNode()
                        .getReplicas(service.address().getKey())
                        .getMembers())
                .forEach(SimulatedRouter::crash);
    }
}
