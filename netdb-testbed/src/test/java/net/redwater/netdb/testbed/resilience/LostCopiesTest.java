package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A lookup after restores and lost disks gives the saved version or UNAVAILABLE. */
class LostCopiesTest {
    private static final int FLOODFILL_COUNT = 13;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .linkRttMillis(2, 4)
            .start();
    private final List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord firstBody = network.createRecord();
    private final ServiceRecord secondBody = network.createRecord();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    @Test
    @KnownIssue(bug = "22", failure = "lookup after the restore")
    void youngBackupsGiveNoStaleAnswer() {
        List<SimulatedRouter> replicas = network.resolveContacts(
                reader.getNode().getReplicas(service.address().getKey()).getMembers());
        List<SimulatedRouter> restored = replicas.subList(3, replicas.size());
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        network.partitionRouters(replicas.subList(2, 3));
        assertSaved(host, service, secondBody);
        restored.forEach(SimulatedRouter::crash);
        host.crash();
        network.partitionRouters(replicas.subList(0, 2));
        network.advanceTime(12_000);
        network.removePartitions();
        network.partitionRouters(replicas.subList(0, 2));
        restoreBackups(restored, backupIds);

        assertSecondVersionOrUnavailable("lookup after the restore");
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup after the loss")
    void replicasThatAllLostTheirDisksDenyNoRecord() {
        assertSaved(host, service, secondBody);
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(240_000);

        assertSecondVersionOrUnavailable("lookup after the loss");
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup by the restored reader")
    void restoredReaderAcceptsNoOlderVersion() {
        List<SimulatedRouter> restored = new ArrayList<>(floodfills);
        restored.add(reader);
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        assertSaved(host, service, secondBody);
        assertFound(reader, service, secondBody);
        network.advanceTime(10_000);
        restoreBackups(restored, backupIds);

        assertSecondVersionOrUnavailable("lookup by the restored reader");
    }

    private List<Integer> saveFirstVersionAndBackUp(List<SimulatedRouter> routers) {
        assertSaved(host, service, firstBody);
        network.advanceTime(45_000);
        return routers.stream().map(SimulatedRouter::createBackup).toList();
    }

    private void restoreBackups(List<SimulatedRouter> routers, List<Integer> backupIds) {
        for (int index = 0; index < routers.size(); index++) {
            routers.get(index).restoreBackup(backupIds.get(index));
        }
        routers.forEach(SimulatedRouter::start);
        network.advanceTime(20_000);
    }

    private void assertSecondVersionOrUnavailable(String description) {
        assertThat(reader.lookup(service.address()))
                .as(description)
                .matches(result -> result instanceof OperationResult.Unavailable
                        || (result instanceof OperationResult.Found found
                                && found.body().equals(secondBody)));
    }
}
