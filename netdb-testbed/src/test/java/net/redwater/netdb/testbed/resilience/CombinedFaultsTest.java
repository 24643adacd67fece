package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Combinations of faults in which random scenarios have failed calls, on the slowest links and with 2% loss. */
class CombinedFaultsTest {
    private static final String FAILED_PUBLISHES = "promised publishes that failed";
    private static final String SCENARIO = """
            duration = "%ds"
            event = [%s]
            [network]
            routers = 40
            floodfills = %d
            services = 8
            probation = "20s"
            link_rtt_ms = [200, 400]
            loss_percent = 2.0
            [load]
            lookups_per_second = 8
            missing_key_percent = 10
            record_bytes = [400, 4096]
            republish_interval = "%ds"
            """;

    @Test
    void newVersionsOvertakeResponsesWhileTunnelsBreak() {
        assertNoViolation(12, 60, 40, """
                { at = "0s", kind = "load", publish_factor = 30 },
                { at = "10s", kind = "crash", role = "relay", percent = 20 },
                { at = "20s", kind = "crash", role = "relay", percent = 20 },
                """);
    }

    @Test
    void twoOfEightFloodfillsAreDownWhileOneJoins() {
        assertNoViolation(8, 20, 110, """
                { at = "0s", kind = "join", role = "floodfill", count = 1 },
                { at = "15s", kind = "crash", role = "floodfill", count = 2 },
                """);
    }

    @Test
    @FailureRate(runCount = 12, maxFailureCount = 1, failure = FAILED_PUBLISHES)
    void readersAreSuspendedIntoAnotherEpoch() {
        Report report = simulateScenario(12, 60, 110, """
                { at = "10s", duration = "70s", kind = "suspend", role = "relay", percent = 30 },
                { at = "40s", kind = "rotate" },
                """);

        long failedPublishCount = report.getResults().findings().getCount(FindingKind.PUBLISH_AVAILABILITY);
        assertThat(report.getViolationCount() - failedPublishCount)
                .as(report::formatSummary)
                .isZero();
        assertThat(failedPublishCount).as(report::formatSummary).isLessThanOrEqualTo(3);
        assertThat(failedPublishCount).as(FAILED_PUBLISHES).isZero();
    }

    /** The services resume after their terms have ended, so each publish needs a claim before its store. */
    @Test
    @KnownIssue(bug = "521", failure = FAILED_PUBLISHES, maxRunCount = 24)
    void tunnelsBreakAfterTheClaims() {
        Report report = simulateScenario(12, 60, 95, """
                { at = "0s", duration = "75s", kind = "retire", percent = 100 },
                { at = "77s", duration = "15s", kind = "suspend", role = "relay", percent = 30 },
                """);

        long failedPublishCount = report.getResults().findings().getCount(FindingKind.PUBLISH_AVAILABILITY);
        assertThat(report.getViolationCount()).as(report::formatSummary).isEqualTo(failedPublishCount);
        assertThat(failedPublishCount).as(FAILED_PUBLISHES).isZero();
    }

    @Test
    void allReplicasAreRolledBack() {
        assertNoViolation(12, 20, 70, """
                { at = "25s", duration = "3s", kind = "crash", role = "floodfill", percent = 100, disk = "old", backup_at = "5s" },
                """);
    }

    @Test
    void erasedFloodfillsCatchUpDuringAPartitionAndAPause() {
        assertNoViolation(7, 20, 60, """
                { at = "10s", duration = "2s", kind = "crash", role = "floodfill", count = 2, disk = "empty" },
                { at = "11s", duration = "6s", kind = "partition", role = "floodfill", count = 2 },
                { at = "23s", duration = "15s", kind = "pause", role = "floodfill", count = 2 },
                """);
    }

    @Test
    void relaysJoinAfterThreeOfFourDisksAreLost() {
        assertNoViolation(4, 20, 60, """
                { at = "10s", duration = "3s", kind = "crash", role = "floodfill", count = 3, disk = "empty" },
                { at = "14s", kind = "join", role = "relay", count = 4 },
                """);
    }

    @Test
    void partitionHealsDuringTheFinalProbes() {
        assertNoViolation(12, 20, 150, """
                { at = "5s", duration = "63s", kind = "partition", role = "floodfill", percent = 35 },
                """);
    }

    @Test
    void floodfillsRestartWithinASecondOfAClockStep() {
        assertNoViolation(12, 60, 90, """
                { at = "10s", duration = "30s", kind = "clock_step", role = "floodfill", percent = 75, forward = "50s" },
                { at = "10500ms", duration = "1s", kind = "crash", role = "floodfill", percent = 70 },
                """);
    }

    private static void assertNoViolation(
            int floodfillCount, int republishSeconds, int durationSeconds, String events) {
        Report report = simulateScenario(floodfillCount, republishSeconds, durationSeconds, events);

        assertThat(report.getViolationCount())
                .as("violations: %s", report.toJson().at("/examples"))
                .isZero();
    }

    private static Report simulateScenario(
            int floodfillCount, int republishSeconds, int durationSeconds, String events) {
        String scenario = SCENARIO.formatted(durationSeconds, events, floodfillCount, republishSeconds);
        return ScenarioSimulation.run(ScenarioFile.parse("combined faults", scenario))
                .report();
    }
}
