package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wrong clock is reported by the router that has it, and by no other. */
class WrongClockTest {
    private static final long TOLERANCE_MILLIS = 1000;

    @ParameterizedTest
    @CsvSource({"0, 600000, ahead of", "0, -45000, behind", "20, 45000, ahead of", "20, -86400000, behind"})
    void wrongClockShowsOnlyInTheStatusOfItsRouter(int routerIndex, long offsetMillis, String expectedDirection) {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter skewedRouter = network.getRouter(routerIndex);

        skewedRouter.setClockOffsetMillis(offsetMillis);
        skewedRouter.start();
        network.advanceTime(60_000);

        NodeStatus status = skewedRouter.getNode().getStatus();
        assertThat(status.clockOffsetMillis())
                .isBetween(offsetMillis - TOLERANCE_MILLIS, offsetMillis + TOLERANCE_MILLIS);
        assertThat(status.problems()).anySatisfy(problem -> assertThat(problem).contains("clock", expectedDirection));
        assertThat(network.getRouters())
                .filteredOn(router -> router.getIndex() != routerIndex)
                .extracting(router -> router.getNode().getStatus())
                .allSatisfy(peerStatus -> {
                    assertThat(peerStatus.clockOffsetMillis()).isBetween(-TOLERANCE_MILLIS, TOLERANCE_MILLIS);
                    assertThat(peerStatus.problems()).isEmpty();
                });
    }
}
