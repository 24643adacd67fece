package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import org.junit.jupiter.api.Test;

/** A small form of scenarios/sudden-crowd.toml. It counts the direct queries, which saturate the replicas at full size. */
class SuddenCrowdTest {
    @Test
    void pushKeepsMostOfACrowdFromTheReplicasWhileSomeProxiesLie() {
        JsonNode report = ScenarioSimulation.run(ScenarioFile.parse("sudden-crowd", """
                setup = "10s"
                warmup = "16s"
                duration = "2s"
                event = [
                  { at = "0s", kind = "misbehave", mode = "mixed", role = "floodfill", percent = 10 },
                  { at = "0s", kind = "load", lookup_factor = 100.0, publish_factor = 1.0 },
                  { at = "0s", kind = "flash_crowd", target = 20, percent = 100 },
                ]
                [network]
                routers = 1500
                floodfills = 200
                services = 20
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                firewalled_percent = 40
                [load]
                lookups_per_second = 20
                """))
                .report()
                .toJson();

        assertThat(report.requiredAt("/verdict/level").asText()).isEqualTo("passed");
        assertThat(report.requiredAt("/cost/per_success/queries/lookup").asDouble())
                .as("direct queries per lookup")
                .isLessThan(3);
    }
}
