package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** After a shortening of {@code service_lifetime}, a record is also stored in an epoch that only its predecessor reaches. */
class NewDiskAfterReplacedRecordTest {
    private static final int FLOODFILL_COUNT = 5;
    private static final long SHORTER_LIFETIME_MILLIS = 180_000;

    private long rotationMillis = Long.MAX_VALUE;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(4)
            .epochSchedule((key, wallTimeMillis) -> wallTimeMillis < rotationMillis ? 0 : 1)
            .start();

    @Test
    void erasedFloodfillCopiesARecordInItsPredecessorsEpoch() {
        ServiceIdentity service = network.createService();
        SimulatedRouter host = network.getRouter(FLOODFILL_COUNT);
        rotationMillis = network.getTimeMillis() + 600_000;
        assertSaved(host, service, network.createRecord());
        NetworkDefinition definition =
                StandbyAfterShorterLifetimeTest.shortenLifetime(network.getDefinition(), SHORTER_LIFETIME_MILLIS);
        network.getRouters().forEach(router -> router.start(definition));
        network.advanceTime(20_000);
        OperationResult result = network.awaitResult(host.getPublisher(service)::withdraw);
        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        SignedRecord record = ((OperationResult.Saved) result).record();

        SimulatedRouter floodfill = network.getRouter(0);
        floodfill.crash();
        floodfill.eraseDisk();
        floodfill.start(definition);
        network.advanceTime(70_000);

        assertThat(findCopies(network.getRouter(1), record)).hasSize(2);
        assertThat(findCopies(floodfill, record))
                .as("routing keys of the record on the new disk")
                .hasSize(2);
        network.runUntilHealthy();
    }

    private static List<SignedRecord> findCopies(SimulatedRouter floodfill, SignedRecord record) {
        return floodfill.getNode().getStoredRecords().values().stream()
                .filter(stored -> stored.getStamp().equals(record.getStamp()))
                .toList();
    }
}
