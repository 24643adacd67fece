package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

class ScenarioSimulationTest {
    /** Large enough to be split over threads, with every kind of state that routers of one process share. */
    private static final Scenario SCENARIO = ScenarioFile.parse("determinism", """
            duration = "20s"
            event = [
              { at = "0s", kind = "misbehave", role = "any", mode = "mixed", percent = 3 },
              { at = "1s", kind = "join", role = "floodfill", count = 2 },
              { at = "2s", kind = "crash", role = "floodfill", count = 2, disk = "old", duration = "3s" },
              { at = "4s", kind = "sybil", count = 3, targets = [1], mode = "forge", aged = true },
              { at = "6s", kind = "pause", role = "any", percent = 5, duration = "4s" },
              { at = "9s", kind = "partition", role = "any", percent = 10, duration = "5s" },
            ]

            [network]
            routers = 300
            floodfills = 30
            services = 50
            probation = "5s"
            link_rtt_ms = [20, 200]
            loss_percent = 1
            clock_skew = "1s"
            firewalled_percent = 40

            [load]
            lookups_per_second = 100
            republish_interval = "30s"
            """);

    @Test
    void resultDependsOnTheSeedButNotOnTheThreadCount() {
        ScenarioSimulation.Result expected = ScenarioSimulation.run(SCENARIO);

        ScenarioSimulation.Result parallel =
                ScenarioSimulation.run(SCENARIO, new SimulationOptions(3, false), NodeCustomizer.NONE, line -> {});

        assertThat(expected.report().toJson().at("/lookups/by_status/FOUND").asLong())
                .isGreaterThan(1000);
        assertThat(parallel.eventCount()).isEqualTo(expected.eventCount());
        assertThat(parallel.run().counters()).isEqualTo(expected.run().counters());
        assertThat(parallel.report().toJson()).isEqualTo(expected.report().toJson());
        assertThat(ScenarioSimulation.run(SCENARIO.withSeed(2)).eventCount()).isNotEqualTo(expected.eventCount());
    }
}
