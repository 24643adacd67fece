package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Calls that begin after a surge or a partition compete with the waiting and retried calls that it has left. */
class BacklogRecoveryTest {
    @Test
    @KnownIssue(bug = "1121", failure = "failed publishes from 10 s after the surge")
    void callsSucceedTenSecondsAfterASurge() {
        JsonNode timeline = runScenario("""
                warmup = "5s"
                duration = "50s"
                event = [
                    { at = "0s", kind = "load", lookup_factor = 1.0, publish_factor = 5.0 },
                    { at = "5s", kind = "load", lookup_factor = 3.0, publish_factor = 10.0, duration = "20s" },
                ]
                [network]
                routers = 160
                floodfills = 24
                services = 1000
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                firewalled_percent = 40
                [load]
                lookups_per_second = 160
                record_bytes = [400, 1200]
                [processor]
                hosts = 2
                speed_ratio = 1
                datagram_us = 120
                key_agreement_us = 200
                link_timers = true
                """);

        assertThat(countFailures(timeline, "failed_lookups_per_second", 35))
                .as("failed lookups from 10 s after the surge")
                .isZero();
        assertThat(countFailures(timeline, "failed_publishes_per_second", 35))
                .as("failed publishes from 10 s after the surge")
                .isZero();
    }

    @Test
    @KnownIssue(bug = "1141", failure = "failed calls after the healing")
    void callsSucceedAfterAPartitionHasHealed() {
        JsonNode timeline = runScenario("""
                setup = "90s"
                warmup = "5s"
                duration = "90s"
                event = [
                    { at = "0s", duration = "70s", kind = "partition", role = "any", percent = 25 },
                    { at = "40s", kind = "rotate" },
                ]
                [network]
                routers = 80
                floodfills = 16
                services = 1400
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                clock_skew = "5s"
                firewalled_percent = 40
                [load]
                lookups_per_second = 30
                missing_key_percent = 30
                record_bytes = [400, 1200]
                [processor]
                hosts = 2
                speed_ratio = 1
                datagram_us = 200
                key_agreement_us = 400
                link_timers = true
                """);

        assertThat(countFailures(timeline, "failed_lookups_per_second", 70)
                        + countFailures(timeline, "failed_publishes_per_second", 70))
                .as("failed calls after the healing")
                .isZero();
    }

    @Test
    @KnownIssue(bug = "1146", failure = "failed lookups that begin after the surge")
    void lookupsSucceedAfterASurgeOnThinUplinks() {
        JsonNode timeline = runScenario("""
                warmup = "10s"
                duration = "18s"
                event = [{ at = "0s", duration = "10s", kind = "load", lookup_factor = 8.0, publish_factor = 1.0 }]
                [network]
                routers = 50
                floodfills = 20
                services = 60
                link_rtt_ms = [40, 400]
                loss_percent = 2
                uplink_kbytes_per_second = { floodfill = [48, 96], relay = [32, 64] }
                [load]
                lookups_per_second = 60
                zipf_exponent = 0.0
                record_bytes = [2000, 4000]
                """);

        assertThat(countFailures(timeline, "failed_lookups_per_second", 10))
                .as("failed lookups that begin after the surge")
                .isZero();
    }

    private static JsonNode runScenario(String text) {
        return ScenarioSimulation.run(ScenarioFile.parse("backlog", text))
                .report()
                .toJson()
                .required("timeline");
    }

    private static double countFailures(JsonNode timeline, String rateName, int firstSecond) {
        double failureCount = 0;
        for (JsonNode interval : timeline) {
            if (interval.required("start_s").asInt() >= firstSecond) {
                failureCount += interval.required(rateName).asDouble()
                        * interval.required("length_s").asDouble();
            }
        }
        return failureCount;
    }
}
