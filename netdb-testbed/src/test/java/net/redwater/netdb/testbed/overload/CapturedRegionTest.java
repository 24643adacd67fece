package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A small variant of scenarios/captured-region.toml, in which no lookup fails without the Sybils. */
class CapturedRegionTest {
    @Test
    @KnownIssue(bug = "691", failure = "failed lookups after the capture", maxRunCount = 4)
    void sybilsBesideSilentSeniorsFailNoLookup() {
        Report report =
                ScenarioSimulation.run(ScenarioFile.parse("capture", """
                seed = 2
                warmup = "8s"
                duration = "5s"
                event = [
                  { at = "0s", kind = "misbehave", mode = "drop", role = "floodfill", count = 1, closest_to = 1, group = "seniors", skip = 1 },
                  { at = "0s", kind = "misbehave", mode = "stall", role = "floodfill", count = 1, closest_to = 1, group = "seniors", skip = 4 },
                  { at = "0s", kind = "misbehave", mode = "drop", role = "floodfill", count = 1, closest_to = 1, group = "seniors", skip = 7 },
                  { at = "1s", kind = "sybil", count = 20, targets = [1], mode = "mixed", aged = true },
                ]
                [network]
                routers = 400
                floodfills = 80
                services = 100
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                firewalled_percent = 40
                [load]
                lookups_per_second = 320
                zipf_exponent = 1.2
                missing_key_percent = 40
                [processor]
                hosts = 32
                datagram_us = 750
                key_agreement_us = 120
                speed_ratio = 1
                link_timers = true
                """)).report();

        assertThat(report.toJson().requiredAt("/lookups/failed_count").asInt())
                .as("failed lookups after the capture")
                .isZero();
    }
}
