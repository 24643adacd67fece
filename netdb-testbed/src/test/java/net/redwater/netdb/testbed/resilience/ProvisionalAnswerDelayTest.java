package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;

import java.util.List;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Provisional answers prolong the lookup before a first publish, which must still leave time for the store. */
class ProvisionalAnswerDelayTest {
    private static final int FLOODFILL_COUNT = 5;

    @Test
    void firstPublishesAreSavedOnSlowLinksAfterARestartWithoutOneFloodfill() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .linkRttMillis(400, 400)
                .start();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.subList(1, FLOODFILL_COUNT).forEach(SimulatedRouter::start);
        network.advanceTime(20_000);

        for (int index = 0; index < 4; index++) {
            assertSaved(network.getRouter(FLOODFILL_COUNT + index), network.createService(), network.createRecord());
        }
    }
}
