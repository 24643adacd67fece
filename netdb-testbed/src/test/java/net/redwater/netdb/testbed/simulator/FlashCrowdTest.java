package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

/** One key gets about twice the lookups that its replicas could answer. */
class FlashCrowdTest {
    @Test
    void crowdIsServedFreshlyThroughRepublishesCrashesAndLyingProxies() {
        ScenarioSimulation.Result result = ScenarioSimulation.run(ScenarioFile.parse("flash crowd", """
                duration = "12s"
                event = [
                  { at = "0s", kind = "flash_crowd", target = 1, percent = 100 },
                  { at = "0s", kind = "load", lookup_factor = 1.0, publish_factor = 100.0 },
                  { at = "4s", kind = "crash", role = "floodfill", count = 2, closest_to = 1 },
                  { at = "8s", kind = "misbehave", role = "floodfill", mode = "not_found", percent = 20 },
                ]
                [network]
                routers = 200
                floodfills = 80
                services = 2
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                uplink_kbytes_per_second = { floodfill = [64, 64], relay = [1024, 1024] }
                [load]
                lookups_per_second = 600
                record_bytes = [700, 700]
                """));

        JsonNode report = result.report().toJson();
        long lookupCount = report.at("/targets/0/lookup_count").asLong();
        assertThat(result.report().getViolationCount()).isZero();
        assertThat(lookupCount).isGreaterThan(6000);
        assertThat(result.report().getResults().publishes().getCount()).isGreaterThanOrEqualTo(3);
        assertThat(report.at("/targets/0/failed_count").asLong(-1)).isZero();
        assertThat(report.at("/targets/0/stale_count").asLong(-1)).isZero();
        assertThat(result.run().counters().get("floodfill_referrals")).isPositive();
        assertThat(result.run().counters().get("proxy_answers")).isGreaterThan(lookupCount / 2);
    }
}
