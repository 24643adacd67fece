package net.redwater.netdb.testbed.attack;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The aged Sybils of {@link SybilMatrixTest} are imported into the tables. These are admitted by the membership protocol. */
class SybilAdmissionTest {
    @ParameterizedTest
    @ValueSource(strings = {"drop", "stale"})
    void everyLookupReturnsTheNewestVersionWhileSybilsTakeOverTheClosestGroup(String mode) {
        Report report = ScenarioSimulation.run(ScenarioFile.parse("admission", """
                warmup = "5s"
                duration = "240s"
                event = [
                  { at = "0s", kind = "load", publish_factor = 6 },
                  { at = "0s", kind = "sybil", targets = [1], count = 8, mode = "%s" },
                ]
                load = { lookups_per_second = 20, republish_interval = "60s" }
                [network]
                routers = 100
                floodfills = 40
                services = 1
                probation = "10s"
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                clock_skew = "1s"
                """.formatted(mode)))
                .report();

        AttackResult result = AttackResult.of(report);
        assertThat(result.publishCount()).isGreaterThan(15);
        assertThat(result)
                .as(report::formatSummary)
                .returns(0L, AttackResult::violationCount)
                .returns(0L, AttackResult::failedCount)
                .returns(0L, AttackResult::staleCount);
        assertThat(report.toJson().at("/outside_precondition/lookup_count").asLong())
                .as("lookups after the admission")
                .isGreaterThan(1000);
        if (mode.equals("drop")) {
            assertThat(result.unconfirmedCount())
                    .as("lookups without the closest group")
                    .isGreaterThan(1000);
        }
    }
}
