package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

/** Simulations in one JVM must not affect each other, whether they are successive or concurrent. */
class ConcurrentSimulationsTest {
    private static final Scenario SCENARIO = ScenarioFile.parse("private services", """
            duration = "20s"

            [network]
            routers = 40
            floodfills = 12
            services = 20
            link_rtt_ms = [20, 200]
            loss_percent = 1

            [load]
            lookups_per_second = 100
            republish_interval = "10s"
            delegated_percent = 50
            authorized_percent = 100
            """);

    @Test
    void equalSeedsGiveEqualHistoriesOfPrivateServices() {
        ScenarioSimulation.Result expected = ScenarioSimulation.run(SCENARIO);

        List<CompletableFuture<ScenarioSimulation.Result>> runs = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> ScenarioSimulation.run(SCENARIO), task -> new Thread(task).start()))
                .limit(3)
                .toList();

        assertThat(expected.report().toJson().at("/lookups/by_status/FOUND").asLong())
                .isGreaterThan(1000);
        assertThat(expected.report().toJson().at("/lookups/by_status/REJECTED").asLong())
                .isZero();
        for (CompletableFuture<ScenarioSimulation.Result> run : runs) {
            ScenarioSimulation.Result actual = run.join();
            assertThat(listOperations(actual)).isEqualTo(listOperations(expected));
            assertThat(actual.run().counters()).isEqualTo(expected.run().counters());
            assertThat(actual.eventCount()).isEqualTo(expected.eventCount());
        }
    }

    private static List<Operation> listOperations(ScenarioSimulation.Result result) {
        List<Operation> operations = new ArrayList<>();
        result.run().history().getRecorders().forEach(recorder -> {
            recorder.forEachPublish(operations::add);
            recorder.forEachLookup(operations::add);
        });
        return operations;
    }
}
