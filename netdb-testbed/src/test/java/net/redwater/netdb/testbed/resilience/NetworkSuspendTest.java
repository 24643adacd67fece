package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that look their record up before each publish (R16) recover from a suspend of the whole network. */
class NetworkSuspendTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(12).start();
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord body = network.createRecord();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    @ParameterizedTest
    @ValueSource(longs = {15, 2880})
    void primaryRepublishes(long suspendMinutes) {
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        suspendNetwork(suspendMinutes);
        assertFoundWithinTwoMinutes();
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 2880})
    void restartedPrimaryRepublishes(long suspendMinutes) {
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        suspendNetwork(suspendMinutes);
        network.advanceTime(10_000);
        host.start();
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        assertFoundWithinTwoMinutes();
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 2880})
    void standbyTakesOver(long suspendMinutes) {
        network.getRouter(19).publish(service, network.createRecord());
        RecordedPublication.start(host, service, body, HostRole.STANDBY);
        suspendNetwork(suspendMinutes);
        assertFoundWithinTwoMinutes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstPublishOfARouterSucceeds(boolean hasPredecessor) {
        if (hasPredecessor) {
            network.getRouter(19).publish(service, network.createRecord());
        }
        suspendNetwork(15);
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        assertFoundWithinTwoMinutes();
    }

    /** The suspend may be a step of all clocks, and the record of the former epoch may be restricted. */
    @Test
    void firstPublishInALaterEpochWaitsForTheRetention() {
        network.getRouter(19).publish(service, network.createRecord());
        suspendNetwork(2880);
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        network.advanceTime(12 * 60_000);

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
        assertFoundWithinTwoMinutes();
    }

    @Test
    @KnownIssue(bug = "1156", failure = "outage in ms")
    void firstPublishInALaterEpochSucceedsWithinTwoMinutes() {
        suspendNetwork(2880);
        RecordedPublication.start(host, service, body, HostRole.PRIMARY);
        assertFoundWithinTwoMinutes();
    }

    /** A poll that was in flight at the suspend ends the isolation, but its table is as old as the suspend is long. */
    @Test
    void readerThatWasSuspendedWhileIsolatedPollsAgainAtOnce() {
        host.publish(service, body);
        network.partitionRouters(network.getRouters().subList(8, 12));
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, 8);
        floodfills.forEach(floodfill -> floodfill.setPaused(true));
        network.advanceTime(40_000);
        floodfills.forEach(floodfill -> floodfill.setPaused(false));
        network.advanceTime(900);
        reader.setSystemSuspended(true);
        network.removePartitions();
        network.advanceTime(80_000);

        reader.setSystemSuspended(false);
        assertThat(reader.getNode().getClock().isVerified()).isFalse();
        network.advanceTime(3000);

        assertThat(reader.getNode().getMembership().isReady()).isTrue();
    }

    private void suspendNetwork(long suspendMinutes) {
        network.advanceTime(10_000);
        network.getRouters().forEach(router -> router.setSystemSuspended(true));
        network.advanceTime(suspendMinutes * 60_000);
        network.getRouters().forEach(router -> router.setSystemSuspended(false));
    }

    private void assertFoundWithinTwoMinutes() {
        long startMillis = network.getTimeMillis();
        while (!(reader.lookup(service.address()) instanceof OperationResult.Found)
                && network.getTimeMillis() - startMillis < 1_200_000) {
            network.advanceTime(2000);
        }
        assertThat(network.getTimeMillis() - startMillis).as("outage in ms").isLessThan(120_000);
        assertFound(reader, service, body);
    }
}
