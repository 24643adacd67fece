package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.runtime.SeededRandom;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ProcessorModel;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import net.redwater.netdb.testing.SaltedRunInterceptor;
import org.junit.jupiter.api.Test;

class ProcessorOverloadTest {
    private static final int SURGE_SECONDS = 10;

    /** The reports by lookup factor and salt. */
    private static final Map<List<Number>, JsonNode> REPORTS = new HashMap<>();

    /** The hosts have time for about 2.8 times the base load. The seed draws their speeds, so another seed is another capacity. */
    private static final String SCENARIO = """
            warmup = "5s"
            duration = "25s"
            event = [{ at = "0s", kind = "load", lookup_factor = %s, publish_factor = 1.0, duration = "10s" }]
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
            """;

    @Test
    void busyHostsFailFewLookupsAndRecoverSoonAfterASurge() {
        JsonNode timeline = runSurge(2.5).get("timeline");

        assertThat(timeline.findValues("failed_lookups_per_second").stream()
                        .mapToDouble(JsonNode::asDouble)
                        .sum())
                .as("failures among the surge's 8,000 lookups")
                .isLessThan(160);
        assertRecovery(timeline);
    }

    @Test
    void saturatedHostsKeepTheirGoodputAndRefuseTheRest() {
        JsonNode peakReport = runSurge(3);
        JsonNode saturatedReport = runSurge(3.5);
        JsonNode report = runSurge(8);

        assertThat(saturatedReport.at("/timeline/5/lookup_p50_ms").asDouble())
                .as("latency of saturated hosts")
                .isGreaterThan(700);
        assertThat(peakReport.at("/lookups/failed_count").asLong())
                .as("failures among the surge's 9,600 lookups")
                .isLessThan(192);
        assertThat(SaltedRunInterceptor.measureMean(
                        6, () -> runSurge(3.5).at("/lookups/failed_count").asDouble()))
                .as("mean failures among the surge's 11,200 lookups")
                .isLessThan(224);
        assertThat(getGoodput(peakReport))
                .as("goodput of 960 offered lookups a second")
                .isGreaterThan(0.85 * 960);
        assertThat(getGoodput(report))
                .isGreaterThan(0.9 * Math.max(getGoodput(peakReport), getGoodput(saturatedReport)));
        assertThat(report.at("/segments/0/success_p50_ms").asDouble()).isLessThan(1700);
        assertThat(report.at("/lookups/failed_count").asLong()).isPositive();
        for (JsonNode each : List.of(peakReport, saturatedReport, report)) {
            assertThat(each.at("/lookups/by_status/BUSY").asLong())
                    .isEqualTo(each.at("/lookups/failed_count").asLong());
            assertThat(each.get("violations")).allMatch(count -> count.asLong() == 0);
            assertRecovery(each.get("timeline"));
        }
    }

    @Test
    @KnownIssue(bug = "1179", failure = "median success at 8 times the load")
    void medianSuccessTakesUnderASecondFarBeyondTheCapacity() {
        assertThat(runSurge(8).at("/segments/0/success_p50_ms").asDouble())
                .as("median success at 8 times the load")
                .isLessThan(1000);
    }

    @Test
    @FailureRate(runCount = 6, maxFailureCount = 4, failure = "usual failures")
    void saturatedHostsFailUnderTwoPercentOfTheLookups() {
        assertThat(runSurge(3.5).at("/lookups/failed_count").asLong())
                .as("usual failures among the surge's 11,200 lookups")
                .isLessThan(224);
    }

    @Test
    @FailureRate(runCount = 12, maxFailureCount = 8, failure = "usual median success")
    void medianSuccessTakesUnderOneAndAHalfSecondsFarBeyondTheCapacity() {
        assertThat(runSurge(8).at("/segments/0/success_p50_ms").asDouble())
                .as("usual median success")
                .isLessThan(1500);
    }

    private static double getGoodput(JsonNode report) {
        return report.at("/segments/0/goodput_by_completion_per_second").asDouble();
    }

    private static JsonNode runSurge(double lookupFactor) {
        return REPORTS.computeIfAbsent(
                List.of(lookupFactor, SeededRandom.readSalt()), unused -> simulateSurge(lookupFactor));
    }

    private static JsonNode simulateSurge(double lookupFactor) {
        SimulationOptions options = new SimulationOptions(1, false, new ProcessorModel(8, 220));
        return ScenarioSimulation.run(
                        ScenarioFile.parse("surge", SCENARIO.formatted(lookupFactor)),
                        options,
                        NodeCustomizer.NONE,
                        line -> {})
                .report()
                .toJson();
    }

    private static void assertRecovery(JsonNode timeline) {
        for (int second = SURGE_SECONDS + 5; second < timeline.size(); second++) {
            assertThat(timeline.get(second).get("failed_lookups_per_second").asDouble())
                    .as("second %d", second)
                    .isZero();
        }
        assertThat(timeline.get(SURGE_SECONDS + 10).get("lookup_p50_ms").asDouble())
                .isLessThan(600);
    }
}
