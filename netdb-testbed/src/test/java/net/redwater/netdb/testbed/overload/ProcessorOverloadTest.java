package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ProcessorModel;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import org.junit.jupiter.api.Test;

class ProcessorOverloadTest {
    private static final int SURGE_SECONDS = 10;

    /** The hosts are half busy before the surge, which saturates them. */
    private static final Scenario SCENARIO = ScenarioFile.parse("surge", """
            warmup = "5s"
            duration = "25s"
            event = [{ at = "0s", kind = "load", lookup_factor = 2.5, publish_factor = 1.0, duration = "10s" }]
            [network]
            routers = 160
            floodfills = 24
            services = 200
            link_rtt_ms = [20, 200]
            loss_percent = 0.5
            firewalled_percent = 40
            [load]
            lookups_per_second = 320
            zipf_exponent = 0.0
            """);

    @Test
    void saturatedHostsFailFewLookupsAndRecoverSoonAfterASurge() {
        SimulationOptions options = new SimulationOptions(1, false, new ProcessorModel(8, 220));
        JsonNode timeline = ScenarioSimulation.run(SCENARIO, options, NodeCustomizer.NONE, line -> {})
                .report()
                .toJson()
                .get("timeline");

        assertThat(timeline.get(SURGE_SECONDS / 2).get("lookup_p50_ms").asDouble())
                .as("latency of saturated hosts")
                .isGreaterThan(700);
        assertThat(timeline.findValues("failed_lookups_per_second").stream()
                        .mapToDouble(JsonNode::asDouble)
                        .sum())
                .as("failures among the surge's 8,000 lookups")
                .isLessThan(160);
        for (int second = SURGE_SECONDS + 5; second < timeline.size(); second++) {
            assertThat(timeline.get(second).get("failed_lookups_per_second").asDouble())
                    .as("second %d", second)
                    .isZero();
        }
        assertThat(timeline.get(SURGE_SECONDS + 10).get("lookup_p50_ms").asDouble())
                .isLessThan(600);
    }
}
