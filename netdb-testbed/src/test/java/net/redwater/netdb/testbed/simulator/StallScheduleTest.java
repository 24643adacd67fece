package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

class StallScheduleTest {
    @Test
    void hostsLoseTheConfiguredSharesOfTheirTime() {
        ProcessorSettings.Stalls settings = new ProcessorSettings.Stalls(5, 20, 40, 10);
        long workMicros = 1_000_000_000;

        double[] percents = IntStream.range(0, 200)
                .mapToDouble(index -> 100
                        - 100.0
                                * workMicros
                                / new StallSchedule(settings, index, index, 0).computeEndMicros(0, workMicros))
                .sorted()
                .toArray();

        assertThat(percents[100]).isCloseTo(5, withinPercentage(10));
        assertThat(percents[180]).isCloseTo(20, withinPercentage(10));
        assertThat(percents[199]).isCloseTo(40, withinPercentage(10));
    }

    @Test
    void taskOnAnIdleCoreWaitsForTheRestOfAStall() {
        StallSchedule schedule = new StallSchedule(new ProcessorSettings.Stalls(25, 25, 25, 20), 0, 1, 0);

        double meanWaitMicros = IntStream.range(1, 10_000)
                .mapToLong(second -> schedule.computeEndMicros(second * 1_000_000L, 0) - second * 1_000_000L)
                .average()
                .orElseThrow();

        assertThat(meanWaitMicros).isCloseTo(0.25 * 20_000, withinPercentage(10));
    }

    @Test
    void stallsAndTransitShowInTheirPartsOfALookup() {
        String scenario = """
                duration = "20s"
                network = { routers = 40, floodfills = 16, services = 20, link_rtt_ms = [100, 100] }
                load = { lookups_per_second = 50 }
                processor = { transit_us = 3000, stalls = { median_percent = 25, duration = "20ms" } }
                """;

        var parts = ScenarioSimulation.run(ScenarioFile.parse("stalls", scenario))
                .report()
                .toJson()
                .at("/latency_breakdown/median/parts_ms");

        assertThat(parts.get("network_transit").asDouble()).isCloseTo(8 * 3, withinPercentage(10));
        assertThat(parts.get("host_queue").asDouble()).isBetween(15.0, 60.0);
    }
}
