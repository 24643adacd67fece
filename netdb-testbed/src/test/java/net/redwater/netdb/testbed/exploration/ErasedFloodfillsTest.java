package net.redwater.netdb.testbed.exploration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedNetworkBuilder;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The recovery of a network in which most floodfills have lost their disks together. */
class ErasedFloodfillsTest {
    private static final long RECOVERY_MILLIS = 15_000;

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

    /** If all 3 disks are lost, a higher version may have been saved, so they store the claim without acknowledging it (R7). */
    @ParameterizedTest
    @CsvSource({"2, SAVED", "3, UNAVAILABLE"})
    void floodfillThatReachesOnlyTwoOthersFindsRelaysForAPublish(
            int erasedCount, OperationResult.Status expectedStatus) {
        SimulatedNetwork network = restartThreeFloodfills(SimulatedNetwork.builder(), 3, erasedCount);
        network.advanceTime(RECOVERY_MILLIS);

        assertThat(publishOnThreeFloodfills(network)).isEqualTo(expectedStatus);
    }

    @Test
    @KnownIssue(bug = "1153", failure = "publish after the loss of all disks")
    void threeErasedFloodfillsSaveAPublish() {
        SimulatedNetwork network = restartThreeFloodfills(SimulatedNetwork.builder(), 3, 3);
        network.advanceTime(RECOVERY_MILLIS);

        assertThat(publishOnThreeFloodfills(network))
                .as("publish after the loss of all disks")
                .isEqualTo(OperationResult.Status.SAVED);
    }

    /** Founders without a roster first wait for a backup of it, so that they found no second network. */
    @Test
    void erasedFoundersWithoutAFourthFindRelaysAfterTheirFirstTable() {
        SimulatedNetwork network = restartThreeFloodfills(SimulatedNetwork.builder(), 4, 3);
        network.runUntil(
                () -> network.getRouters().subList(0, 3).stream()
                        .allMatch(router -> router.getNode().getMembership().isReady()),
                11_000);
        network.advanceTime(RECOVERY_MILLIS);

        assertThat(publishOnThreeFloodfills(network)).isEqualTo(OperationResult.Status.UNAVAILABLE);
    }

    @Test
    @KnownIssue(bug = "300", failure = "floodfills that hold the claim")
    void erasedFoundersWithoutAFourthFindRelaysAfterTheirRestart() {
        for (long seed = 1; seed <= 30; seed++) {
            SimulatedNetwork network =
                    restartThreeFloodfills(SimulatedNetwork.builder().seed(seed), 4, 3);
            network.advanceTime(RECOVERY_MILLIS);

            assertThat(publishOnThreeFloodfills(network)).isEqualTo(OperationResult.Status.UNAVAILABLE);
        }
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

    /** Erases the first {@code erasedCount} floodfills, and crashes all beyond the third. */
    private static SimulatedNetwork restartThreeFloodfills(
            SimulatedNetworkBuilder builder, int floodfillCount, int erasedCount) {
        SimulatedNetwork network =
                builder.floodfillCount(floodfillCount).relayCount(24).start();
        network.advanceTime(60_000);
        network.getRouters().subList(3, floodfillCount).forEach(SimulatedRouter::crash);
        restartWithErasedDisks(network.getRouters().subList(0, erasedCount));
        return network;
    }

    /** Publishes a new service on the first floodfill, and asserts that the first 3 store its claim. */
    private static OperationResult.Status publishOnThreeFloodfills(SimulatedNetwork network) {
        ServiceIdentity service = network.createService();
        OperationResult result = network.getRouter(0).publish(service, network.createRecord());
        assertThat(network.getRouters().subList(0, 3))
                .filteredOn(floodfill -> floodfill
                                .getMetrics()
                                .getCounter("floodfill_stored_claims", "")
                                .getValue()
                        > 0)
                .as("floodfills that hold the claim")
                .hasSize(3);
        return result.getStatus();
    }

    private static int getTableSize(SimulatedRouter router) {
        return router.getNode().getMembership().getTable().size();
    }

    private static void restartWithErasedDisks(List<SimulatedRouter> floodfills) {
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
    }
}
