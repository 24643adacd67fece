package net.redwater.netdb.testbed.exploration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovery of a network in which most floodfills have lost their disks together. */
class ErasedFloodfillsTest {
    @Test
    void routersRepublishTheirRecordsAtTheirNextPoll() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        network.advanceTime(60_000);

        restartWithErasedDisks(network.getRouters().subList(0, 12));
        network.advanceTime(35_000);

        assertThat(network.getRouters().stream()
                        .flatMap(router -> router.getNode().getStoredRecords().values().stream())
                        .map(SignedRecord::getKey))
                .containsAll(network.getRouters().stream()
                        .map(router -> router.getIdentity().key())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void floodfillThatReachesOnlyTwoOthersFindsRelaysForAPublish(int floodfillCount) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .relayCount(24)
                .start();
        network.advanceTime(60_000);
        network.getRouters().subList(3, floodfillCount).forEach(SimulatedRouter::crash);

        List<SimulatedRouter> erased = network.getRouters().subList(0, 3);
        restartWithErasedDisks(erased);
        // Founders without a roster first wait for a backup of it, so that they found no second network.
        network.runUntil(
                () -> erased.stream()
                        .allMatch(router -> router.getNode().getMembership().isReady()),
                11_000);
        network.advanceTime(15_000);

        // A higher version may have been saved, so they store the record without acknowledging it (R7).
        ServiceIdentity service = network.createService();
        assertThat(network.getRouter(0).publish(service, network.createRecord()).getStatus())
                .isEqualTo(OperationResult.Status.UNAVAILABLE);
        assertThat(network.getRouters().subList(0, 3))
                .allSatisfy(floodfill -> assertThat(
                                floodfill.getNode().getStoredRecords().values())
                        .extracting(SignedRecord::getKey)
                        .contains(service.address().getKey()));
    }

    @Test
    void catchUpDoesNotWaitForThePeriodicPollsOfAFloodfillThatMissedARemoval() {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(9).start();
        network.advanceTime(60_000);
        List<SimulatedRouter> erased = network.getRouters().subList(0, 8);
        SimulatedRouter lagging = network.getRouter(7);
        network.partitionRouters(List.of(network.getRouter(8)));
        restartWithErasedDisks(erased);
        network.advanceTime(58_000);
        lagging.setPaused(true);
        network.runUntil(() -> erased.subList(0, 7).stream().allMatch(router -> getTableSize(router) == 8), 30_000);
        network.removePartitions();
        lagging.setPaused(false);
        network.advanceTime(100);
        assertThat(getTableSize(lagging)).isEqualTo(9);

        // Refused lookups keep the sessions of the catch-up 1 s apart.
        for (int second = 0; second < 15; second++) {
            network.getRouter(20).getClient().lookup(network.createService().address(), result -> {});
            network.advanceTime(1000);
        }

        assertThat(getTableSize(lagging)).isEqualTo(8);
    }

    private static int getTableSize(SimulatedRouter router) {
        return router.getNode().getMembership().getTable().size();
    }

    private static void restartWithErasedDisks(List<SimulatedRouter> floodfills) {
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
    }
}
