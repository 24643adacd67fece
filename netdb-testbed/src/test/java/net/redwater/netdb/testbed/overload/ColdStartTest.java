package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A small {@code scenarios/cold-start.toml}: all hosts restart with cold JVMs under load, and every service publishes. */
class ColdStartTest {
    @Test
    @KnownIssue(bug = "1142", failure = "violations after the cold start")
    void coldStartUnderLoadViolatesNoPromise() {
        Report report =
                ScenarioSimulation.run(ScenarioFile.parse("cold start", """
                duration = "60s"
                event = [
                  { at = "5s", duration = "10s", kind = "crash", role = "any", percent = 100 },
                  { at = "5s", duration = "10s", kind = "retire", percent = 100 },
                ]
                [network]
                routers = 100
                floodfills = 15
                services = 750
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                [load]
                lookups_per_second = 150
                missing_key_percent = 30
                [processor]
                hosts = 5
                datagram_us = 150
                key_agreement_us = 60
                cold_factor = 3.5
                link_timers = true
                """)).report();

        JsonNode json = report.toJson();
        assertThat(json.requiredAt("/lookups/failures_on_other_hosts_until_s").asDouble())
                .as("second from which the hosts carry the load")
                .isLessThan(50);
        assertThat(report.getViolationCount())
                .as("violations after the cold start: %s", json.at("/violations"))
                .isZero();
    }
}
