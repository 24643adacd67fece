package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Provisional answers prolong the lookup before a first publish, which must still leave time for the store. */
class ProvisionalAnswerDelayTest {
    private static final int FLOODFILL_COUNT = 5;

    @Test
    @KnownIssue(bug = "630", failure = "milliseconds of a lookup")
    void lookupTakesOneAttemptAfterARestartWithoutOneFloodfill() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .linkRttMillis(100, 100)
                .start();
        restartAllButOneFloodfill(network);
        long startMillis = network.getTimeMillis();

        OperationResult result = network.getRouter(FLOODFILL_COUNT)
                .lookup(network.createService().address());

        assertThat(result).isInstanceOf(OperationResult.NotFound.class);
        assertThat(network.getTimeMillis() - startMillis)
                .as("milliseconds of a lookup")
                .isLessThan(1000);
    }

    @Test
    void firstPublishesAreSavedOnSlowLinksAfterARestartWithoutOneFloodfill() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .linkRttMillis(400, 400)
                .start();
        restartAllButOneFloodfill(network);

        for (int index = 0; index < 4; index++) {
            Publisher publisher = network.getRouter(FLOODFILL_COUNT + index).getPublisher(network.createService());
            OperationResult result = network.awaitResult(callback ->
                    publisher.publishService(network.createRecord(), ReaderPolicy.KEEP_RESTRICTION, callback));
            assertThat(result).isInstanceOf(OperationResult.Saved.class);
        }
    }

    private static void restartAllButOneFloodfill(SimulatedNetwork network) {
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        floodfills.forEach(SimulatedRouter::crash);
        network.advanceTime(3000);
        floodfills.subList(1, FLOODFILL_COUNT).forEach(SimulatedRouter::start);
        network.advanceTime(20_000);
    }
}
