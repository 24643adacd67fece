package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.IntStream;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

class ImpairedHostsTest {
    @Test
    void selectedHostsLackTheGivenShareOfTheirLinksInBothDirections() {
        ImpairedHosts hosts = new ImpairedHosts(
                1,
                1000,
                createScenario("missing_links = { host_percent = 2, link_percent = 25 }")
                        .processor());

        assertThat(IntStream.range(0, 1000).filter(hosts::isImpaired)).hasSize(20);
        for (int index = 0; index < 1000; index++) {
            int hostIndex = index;
            int[] peerIndexes = IntStream.range(0, 1000)
                    .filter(peer -> hosts.isLinkMissing(hostIndex, peer))
                    .toArray();
            assertThat(IntStream.of(peerIndexes).allMatch(peer -> hosts.isLinkMissing(peer, hostIndex)))
                    .isTrue();
            if (hosts.isImpaired(hostIndex)) {
                assertThat(peerIndexes).hasSizeBetween(200, 300);
            } else {
                assertThat(IntStream.of(peerIndexes).allMatch(hosts::isImpaired))
                        .isTrue();
            }
        }
    }

    @Test
    void slowHostHasAFractionOfTheCapacity() {
        ScenarioSimulation.Result result =
                ScenarioSimulation.run(createScenario("slow_hosts = { host_percent = 5, factor = 4 }"));

        ProcessorSample sample = result.run().history().getProcessorSamples().get(2);
        for (int index = 0; index < 20; index++) {
            assertThat(sample.loads().get(index).capacity())
                    .isEqualTo(result.run().history().isImpaired(index) ? 250_000 : 1_000_000);
        }
        assertThat(IntStream.range(0, 60).filter(result.run().history()::isImpaired))
                .hasSize(3);
    }

    @Test
    void failuresOnAnImpairedHostAreReportedSeparatelyAndAreNoViolation() {
        Report report = ScenarioSimulation.run(
                        createScenario("missing_links = { host_percent = 5, link_percent = 90 }"))
                .report();

        JsonNode json = report.toJson();
        long failedCount = json.at("/lookups/failed_on_impaired_hosts").asLong();
        assertThat(failedCount)
                .isPositive()
                .isEqualTo(json.at("/lookups/failed_count").asLong());
        assertThat(json.path("timeline")
                        .valueStream()
                        .mapToLong(step ->
                                step.path("failed_on_impaired_hosts_per_second").asLong())
                        .sum())
                .isEqualTo(failedCount);
        assertThat(report.getViolationCount()).as(report.formatSummary()).isZero();
    }

    private static Scenario createScenario(String processorKeys) {
        return ScenarioFile.parse("test", """
                warmup = "20s"
                duration = "20s"
                network = { routers = 60, floodfills = 20, services = 2, link_rtt_ms = [20, 40] }
                load = { lookups_per_second = 50 }
                processor = { hosts = 20, datagram_us = 20, speed_ratio = 1, %s }
                """.formatted(processorKeys));
    }
}
