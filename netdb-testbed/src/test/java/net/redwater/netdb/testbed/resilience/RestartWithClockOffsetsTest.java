package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routers estimate the median of the floodfills' clocks from different samples, so their estimates differ by up to the skew. */
class RestartWithClockOffsetsTest {
    private static final int FLOODFILL_COUNT = 8;

    @ParameterizedTest
    @ValueSource(longs = {14_000, 25_000})
    void restartedFloodfillsAnswerOnceTheyAreHealthy(long offsetMillis) {
        List<OperationResult> results = new ArrayList<>();
        for (long seed = 1; seed <= 4; seed++) {
            results.addAll(runLookupsAfterRestart(seed, offsetMillis));
        }

        assertThat(results)
                .filteredOn(result -> !(result instanceof OperationResult.Found))
                .as("failed lookups")
                .isEmpty();
    }

    private static List<OperationResult> runLookupsAfterRestart(long seed, long offsetMillis) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(30)
                .build();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        List<SimulatedRouter> readers = network.getRouters()
                .subList(FLOODFILL_COUNT, network.getRouters().size());
        floodfills.forEach(floodfill ->
                floodfill.setClockOffsetMillis(floodfill.getIndex() % 2 == 0 ? -offsetMillis : offsetMillis));
        network.getRouters().forEach(SimulatedRouter::start);
        waitUntilOperational(network);
        network.advanceTime(90_000);
        ServiceIdentity service = network.createService();
        assertSaved(readers.get(0), service, network.createRecord());

        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::start);
        waitUntilOperational(network);
        network.advanceTime(5000);

        List<OperationResult> results = new ArrayList<>();
        readers.forEach(reader -> reader.getClient().lookup(service.address(), results::add));
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        assertThat(results).hasSameSizeAs(readers);
        return results;
    }

    /** Health also reports a clock that is over half of the skew from a router's median. */
    private static void waitUntilOperational(SimulatedNetwork network) {
        network.runUntil(
                () -> network.getRouters().stream()
                        .flatMap(router -> router.getNode().getStatus().problems().stream())
                        .allMatch(problem -> problem.startsWith("The clock is")),
                120_000);
    }
}
