package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The network of {@link ColdStartTest} with one slow host. Without the restart it carries this load, and no call fails. */
class SlowHostRestartTest {
    private static final String SCENARIO = """
            duration = "80s"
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
            slow_hosts = { host_percent = 20, factor = 3 }
            """;

    @Test
    @KnownIssue(bug = "1122", failure = "end of the failures on the other hosts")
    void otherHostsRecoverWithin45SecondsOfARestart() {
        JsonNode report = ScenarioSimulation.run(ScenarioFile.parse("slow host", SCENARIO))
                .report()
                .toJson();

        assertThat(report.requiredAt("/lookups/failures_on_other_hosts_until_s").asDouble())
                .as("end of the failures on the other hosts")
                .isLessThanOrEqualTo(60);
    }
}
