package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

class RunMarkerTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(8).relayCount(8).start();
    private final SimulatedRouter host = network.getRouter(10);
    private final List<OperationResult> previousMarkers = new ArrayList<>();
    private final List<Long> signedVersions = new ArrayList<>();

    @Test
    void startWithoutAConnectionReadsThePreviousMarkerBeforeReplacingIt() {
        restartAndReplaceMarker();
        network.advanceTime(20_000);
        long previousVersion = signedVersions.get(0);
        previousMarkers.clear();
        signedVersions.clear();

        network.partitionRouters(List.of(host));
        restartAndReplaceMarker();
        network.advanceTime(60_000);
        network.removePartitions();
        network.advanceTime(120_000);

        assertThat(previousMarkers)
                .singleElement()
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found ->
                                assertThat(found.record().getHeader().version()).isEqualTo(previousVersion));
        assertThat(signedVersions).isNotEmpty().allMatch(version -> version > previousVersion);
    }

    @Test
    void versionIsDurableWhenItsStoreBegins() {
        List<Integer> backupIds = new ArrayList<>();
        host.start();
        host.getNode()
                .createRunMarker()
                .replaceRecord(
                        previousMarkers::add,
                        new PublishObserver(
                                record -> {
                                    signedVersions.add(record.getHeader().version());
                                    backupIds.add(host.createBackup());
                                },
                                result -> {}));
        network.runUntil(() -> !backupIds.isEmpty(), 30_000);

        host.restoreBackup(backupIds.get(0));
        host.start();

        assertThat(host.getNode().createRunMarker().getLastVersion()).isEqualTo(signedVersions.get(0));
    }

    private void restartAndReplaceMarker() {
        host.crash();
        host.start();
        host.getNode()
                .createRunMarker()
                .replaceRecord(
                        previousMarkers::add,
                        new PublishObserver(
                                record -> signedVersions.add(record.getHeader().version()), result -> {}));
    }
}
