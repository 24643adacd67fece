package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Whether floodfills that restart more than once per retention delete an expired record, or copy it back from each other. */
class ExpiredRecordCirculationTest {
    private static final int FLOODFILL_COUNT = 8;
    private static final long STEP_MILLIS = 20_000;
    private static final int RETENTION_COUNT = 6;

    @Test
    void expiredRecordIsDeletedIfOneFloodfillRestarts() {
        assertRecordDeleted(1);
    }

    @Test
    void expiredRecordIsDeletedIfAllFloodfillsRestartInTurn() {
        assertRecordDeleted(FLOODFILL_COUNT);
    }

    /** A version's first restart begins its retention anew, so that holder outlasts the others. */
    @Test
    void copyKeepsTheRestOfItsRetentionAcrossARestart() {
        SimulatedNetwork network = startNetworkWithRecord();
        long retentionMillis = network.getDefinition().parameters().getFenceRetentionMillis();
        SimulatedRouter lastHolder = network.getRouter(0);
        SimulatedRouter copier = network.getRouter(1);
        network.advanceTime(retentionMillis / 2);
        lastHolder.start();
        network.advanceTime(retentionMillis / 2 + 60_000);
        assertThat(findHolders(network)).containsExactly(lastHolder.getIndex());

        copier.start();
        network.advanceTime(60_000);
        assertThat(findHolders(network)).contains(copier.getIndex());
        copier.start();
        network.advanceTime(retentionMillis / 2);

        assertThat(findHolders(network)).as("holders of the expired record").isEmpty();
    }

    /** Each of the first {@code restartingCount} floodfills restarts every 160 s, 20 s after the previous one. */
    private static void assertRecordDeleted(int restartingCount) {
        SimulatedNetwork network = startNetworkWithRecord();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        long retentionMillis = network.getDefinition().parameters().getFenceRetentionMillis();

        for (int step = 0; step < RETENTION_COUNT * retentionMillis / STEP_MILLIS; step++) {
            network.advanceTime(STEP_MILLIS);
            if (step % FLOODFILL_COUNT < restartingCount) {
                floodfills.get(step % FLOODFILL_COUNT).start();
            }
        }
        network.advanceTime(STEP_MILLIS);

        assertThat(findHolders(network)).as("holders of the expired record").isEmpty();
    }

    private static SimulatedNetwork startNetworkWithRecord() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(FLOODFILL_COUNT).start();
        DirectoryAssertions.assertSaved(
                network.getRouter(FLOODFILL_COUNT), network.createService(), network.createRecord());
        return network;
    }

    private static List<Integer> findHolders(SimulatedNetwork network) {
        return network.getRouters().subList(0, FLOODFILL_COUNT).stream()
                .filter(router -> router.getNode().getStoredRecords().values().stream()
                        .anyMatch(record -> record.getHeader().type() == RecordType.SERVICE))
                .map(SimulatedRouter::getIndex)
                .toList();
    }
}
