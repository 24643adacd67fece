package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Routers estimate the median of the floodfills' clocks from different samples, so their estimates differ by up to the skew. */
class RestartWithClockOffsetsTest {
    private static final int FLOODFILL_COUNT = 8;

    @Test
    @KnownIssue(bug = "83", failure = "failed lookups")
    void restartedFloodfillsAnswerOnceTheyAreHealthy() {
        List<OperationResult> results = new ArrayList<>();
        for (long seed = 1; seed <= 4; seed++) {
            results.addAll(runLookupsAfterRestart(seed));
        }

        assertThat(results)
                .filteredOn(result -> !(result instanceof OperationResult.Found))
                .as("failed lookups")
                .isEmpty();
    }

    private static List<OperationResult> runLookupsAfterRestart(long seed) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(30)
                .build();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        List<SimulatedRouter> readers = network.getRouters()
                .subList(FLOODFILL_COUNT, network.getRouters().size());
        floodfills.forEach(
                floodfill -> floodfill.setClockOffsetMillis(floodfill.getIndex() % 2 == 0 ? -14_000 : 14_000));
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        network.advanceTime(90_000);
        ServiceIdentity service = network.createService();
        assertSaved(readers.get(0), service, network.createRecord());

        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        network.advanceTime(5000);

        List<OperationResult> results = new ArrayList<>();
        readers.forEach(reader -> reader.getClient().lookup(service.address(), results::add));
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        assertThat(results).hasSameSizeAs(readers);
        return results;
    }
}
