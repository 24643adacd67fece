package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final Scenario SCENARIO = ScenarioFile.parse("rotation", """
            seed = 1
            warmup = "2s"
            duration = "15s"
            event = [{at = "5s", kind = "rotate"}, {at = "8s", kind = "flash_crowd", target = 2, percent = 50}]
            network = {routers = 40, floodfills = 16, services = 20, link_rtt_ms = [20, 200], clock_skew = "1s"}
            load = {lookups_per_second = 20, zipf_exponent = 1.0, missing_key_percent = 30, republish_interval = "60s"}
            """);
    private static final ScenarioSimulation.Result RESULT = ScenarioSimulation.run(SCENARIO);

    private final RunResult run = RESULT.run();

    @Test
    void checkingOnThreeHostsGivesTheFiguresOfOneHost() {
        List<HostHistory> hosts =
                Stream.generate(() -> new HostHistory(() -> 0)).limit(3).toList();
        for (RouterRecorder recorder : run.history().getRecorders()) {
            hosts.get(recorder.getRouterIndex() % 3).importIncrement(recorder.exportIncrement());
        }
        PublishHistory publishes = PublishHistory.merge(
                hosts.stream().map(HostHistory::getPublishes).toList());
        PartialReport merged = PartialReport.merge(hosts.stream()
                .map(host -> HistoryChecker.checkHistory(run.plan(), run.measuredStartMicros(), host, publishes, 0))
                .toList());

        JsonNode actual =
                Report.create(run.plan(), merged, "simulator", "stand-in").toJson();
        JsonNode expected = RESULT.report().toJson();
        for (String field : List.of("lookups", "publishes", "violations", "checked", "targets", "cost", "timeline")) {
            assertThat(actual.required(field)).as(field).isEqualTo(expected.required(field));
        }
        assertThat(merged.getCount(CheckCount.PROMISE_1_LOOKUPS)).isPositive();
        assertThat(merged.getCount(CheckCount.PROMISE_4_ACKNOWLEDGEMENTS)).isPositive();
        assertThat(actual.at("/baseline_latency_ms/p50").asDouble()).isBetween(410.0, 470.0);
    }

    @Test
    void refusesThePlanOfAnotherSeed() {
        Plan otherPlan = Plan.create(SCENARIO.withSeed(2), StandardCryptoSuite::new, run.plan()::getEndpoint);
        assertThatThrownBy(() -> HistoryChecker.checkHistory(
                        otherPlan,
                        run.measuredStartMicros(),
                        run.history(),
                        run.history().getPublishes(),
                        0))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("expected a history of this scenario and seed");
    }
}
