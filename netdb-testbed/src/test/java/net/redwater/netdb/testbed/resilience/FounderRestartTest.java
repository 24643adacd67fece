package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;

import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Most founders can start a network, even if one of them has already run alone. */
class FounderRestartTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(7).relayCount(0).build();

    @Test
    void fourOfSevenFoundersSaveARecord() {
        assertFourFoundersSaveRecord();
    }

    @Test
    void restartBeforeTheFirstTableDoesNotBlockSaves() {
        network.getRouter(0).start();
        network.advanceTime(2000);
        network.getRouter(0).crash();

        assertFourFoundersSaveRecord();
    }

    private void assertFourFoundersSaveRecord() {
        network.getRouters().subList(0, 4).forEach(SimulatedRouter::start);
        network.advanceTime(120_000);
        assertSaved(network.getRouter(3), network.createService(), network.createRecord());
    }
}
