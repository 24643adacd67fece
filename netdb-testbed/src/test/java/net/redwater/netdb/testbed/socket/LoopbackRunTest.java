package net.redwater.netdb.testbed.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopbackRunTest {
    @Test
    void echoesCrossCrashedFirewalledAndLossyRoutersAndCountAsNoTraffic(@TempDir Path directory) throws IOException {
        Scenario scenario = ScenarioFile.parse("test.toml", """
                setup = "1s"
                warmup = "2s"
                duration = "4s"
                event = [{ at = "0s", kind = "crash", role = "any", percent = 100 }]
                load = { lookups_per_second = 1 }
                [network]
                routers = 16
                floodfills = 8
                services = 1
                link_rtt_ms = [50, 50]
                loss_percent = 30
                firewalled_percent = 50
                """);

        JsonNode report = LoopbackRun.runScenario(scenario, 1, directory, line -> {})
                .createReport()
                .toJson();

        JsonNode echoes = report.path("measured_baseline_latency_ms");
        assertThat(echoes.path("echo_count").asInt()).isPositive();
        assertThat(echoes.required("lost_count").asInt()).isZero();
        // Each of the 8 hops and the start may be rounded down by up to 1.5 ms.
        assertThat(echoes.path("p50").asDouble())
                .isGreaterThan(report.at("/baseline_latency_ms/p50").asDouble() - 14);
        assertThat(report.requiredAt("/timeline/3/kbytes_per_second/total").asDouble())
                .isZero();
        assertThat(report.at("/hosts/by_host")).hasSize(1);
    }
}
