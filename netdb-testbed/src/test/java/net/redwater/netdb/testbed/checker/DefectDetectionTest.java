package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Runs each scenario twice in the simulator: the production routers must pass it, and defective ones must fail it. */
class DefectDetectionTest {
    private static final String BASE_SCENARIO = """
            seed = 1
            warmup = "2s"
            duration = "DURATION"
            event = [EVENTS]

            [network]
            routers = 40
            floodfills = 16
            services = 20
            link_rtt_ms = [20, 200]

            [load]
            lookups_per_second = 20
            zipf_exponent = 1.0
            republish_interval = "600s"
            """;

    private static final String SERVICE_KEYS_SCENARIO =
            BASE_SCENARIO + "delegated_percent = 100\nauthorized_percent = 100\n";

    private static final String SINGLE_HOST_SCENARIO = """
            warmup = "10s"
            duration = "DURATION"
            event = [EVENTS]
            network = { routers = 30, floodfills = 8, services = 24, link_rtt_ms = [20, 200] }
            load = { lookups_per_second = 10, zipf_exponent = 0.0, republish_interval = "80s" }
            processor = { hosts = 1, datagram_us = 500, speed_ratio = 1 }
            """;

    private static final String SURGE_EVENTS = "{at = '0s', kind = 'load', publish_factor = 4.0},"
            + " {at = '20s', kind = 'load', lookup_factor = %s, publish_factor = 4.0}";

    private static final String FREQUENT_PUBLISHES =
            "{at = '0s', kind = 'load', lookup_factor = 1.0, publish_factor = 100.0}";

    /** A service publishes at once when a retire event is undone. Some stores arrive within 1 s before a crash at 10 s. */
    private static final String PUBLISHES_BEFORE_THE_CRASH = IntStream.rangeClosed(1, 20)
            .mapToObj(rank -> "{at = '0s', kind = 'retire', targets = [%d], duration = '%dms'}"
                    .formatted(rank, 6500 + 150 * rank))
            .collect(Collectors.joining(", "));

    @Test
    void firstReplyWinsViolatesPromise1() {
        assertDetected(
                Defect.FIRST_REPLY_WINS,
                FindingKind.PROMISE_1,
                "30s",
                FREQUENT_PUBLISHES,
                "{at = '0s', kind = 'misbehave', mode = 'stale', role = 'floodfill', count = 2, closest_to = 1}");
    }

    @Test
    void noVersionMemoryViolatesPromise2() {
        assertDetected(
                Defect.NO_VERSION_MEMORY,
                FindingKind.PROMISE_2,
                "40s",
                FREQUENT_PUBLISHES,
                "{at = '20s', kind = 'misbehave', mode = 'stale', role = 'floodfill', percent = 100}",
                "{at = '20s', kind = 'crash', role = 'relay', percent = 50, duration = '1s'}");
    }

    @Test
    void noVersionMemoryViolatesPromise2ForDelegatedAndAuthorizedServices() {
        assertDetected(
                SERVICE_KEYS_SCENARIO,
                Defect.NO_VERSION_MEMORY,
                FindingKind.PROMISE_2,
                "40s",
                FREQUENT_PUBLISHES,
                "{at = '20s', kind = 'misbehave', mode = 'stale', role = 'floodfill', percent = 100}",
                "{at = '20s', kind = 'crash', role = 'relay', percent = 50, duration = '1s'}");
    }

    @Test
    void unverifiedDelegationViolatesPromise1() {
        assertDetected(
                SERVICE_KEYS_SCENARIO,
                Defect.UNVERIFIED_DELEGATION,
                FindingKind.PROMISE_1,
                "30s",
                "{at = '0s', kind = 'misbehave', mode = 'forge', role = 'floodfill', count = 2, closest_to = 1}");
    }

    @Test
    void noCatchUpViolatesPromise3() {
        assertDetected(
                Defect.NO_CATCH_UP,
                FindingKind.PROMISE_3,
                "70s",
                "{at = '0s', kind = 'crash', role = 'floodfill', count = 2, closest_to = 1, disk = 'empty', duration = '2s'}");
    }

    @Test
    void ackBeforeFsyncViolatesPromise4() {
        assertDetected(
                Defect.ACK_BEFORE_FSYNC,
                FindingKind.PROMISE_4,
                "25s",
                FREQUENT_PUBLISHES,
                PUBLISHES_BEFORE_THE_CRASH,
                "{at = '10s', kind = 'crash', role = 'floodfill', percent = 100, duration = '1s'}");
    }

    @Test
    void answerBeforeCatchUpGivesWrongAnswers() {
        assertDetected(
                Defect.ANSWER_BEFORE_CATCH_UP,
                FindingKind.WRONG_ANSWER,
                "15s",
                "{at = '2s', kind = 'crash', role = 'floodfill', count = 6, closest_to = 1, disk = 'empty', duration = '1s'}",
                "{at = '2s', kind = 'pause', role = 'floodfill', closest_to = 1, group = 'replicas', skip = 6, percent = 100}");
    }

    @Test
    void answerAfterTheLossOfEveryDiskIsAWrongAnswer() {
        assertDetected(
                Defect.ANSWER_BEFORE_CATCH_UP,
                FindingKind.WRONG_ANSWER,
                "30s",
                "{at = '2s', kind = 'crash', role = 'floodfill', percent = 100, disk = 'empty', duration = '1s'}");
    }

    @Test
    @FailureRate(runCount = 10, maxFailureCount = 8, failure = "detections of the defect")
    void staleAnswerAfterTheReturnOfTheLastHoldersIsAWrongAnswer() {
        assertDetected(
                Defect.NO_CATCH_UP,
                FindingKind.WRONG_ANSWER,
                "60s",
                "{at = '6s', kind = 'retire', targets = [1], duration = '1ms'}",
                "{at = '11s', kind = 'retire', targets = [1]}",
                "{at = '11s', kind = 'pause', role = 'floodfill', count = 2, closest_to = 1, duration = '15s'}",
                "{at = '11s', kind = 'crash', role = 'floodfill', percent = 100, closest_to = 1, group = 'all', skip = 2, disk = 'old', backup_at = '5s', duration = '1s'}");
    }

    @Test
    void firstReplyWinsGivesWrongAnswersBesideTwoLiars() {
        assertDetected(
                Defect.FIRST_REPLY_WINS,
                FindingKind.WRONG_ANSWER,
                "30s",
                FREQUENT_PUBLISHES,
                "{at = '0s', kind = 'misbehave', mode = 'stale', role = 'floodfill', count = 2, closest_to = 1}");
    }

    @Test
    void retiredKeyThatIsSavedAfterALapseIsAWrongAnswer() {
        Report report = assertDetected(
                BASE_SCENARIO.replace("600s", "20s"),
                Defect.NO_RETIREMENTS,
                FindingKind.WRONG_ANSWER,
                "330s",
                "{at = '0s', kind = 'delegate', targets = [1]}",
                "{at = '5s', kind = 'retire', targets = [1]}",
                "{at = '290s', kind = 'crash', role = 'floodfill', percent = 100, duration = '1s'}",
                "{at = '305s', kind = 'retired_key', target = 1, role = 'relay', count = 1}");

        assertThat(report.getResults()
                        .findings()
                        .getDescriptions(FindingKind.WRONG_ANSWER)
                        .get(0))
                .startsWith("false SAVED");
    }

    @Test
    void saveAfterOneAcknowledgmentLacksItsQuorum() {
        assertDetected(
                Defect.ONE_ACKNOWLEDGMENT_SAVES,
                FindingKind.SAVE_QUORUM,
                "15s",
                FREQUENT_PUBLISHES,
                "{at = '0s', kind = 'pause', role = 'floodfill', count = 5, closest_to = 1}");
    }

    @Test
    void ackBeforeFsyncViolatesPromise4ForAPublishThatFails() {
        Report report = assertDetected(
                Defect.ACK_BEFORE_FSYNC,
                FindingKind.PROMISE_4,
                "25s",
                FREQUENT_PUBLISHES,
                PUBLISHES_BEFORE_THE_CRASH,
                "{at = '9s', kind = 'pause', role = 'floodfill', count = 12, closest_to = 1, group = 'all'}",
                "{at = '10s', kind = 'crash', role = 'floodfill', count = 4, closest_to = 1, group = 'all', skip = 12, duration = '1s'}");

        assertThat(report.getResults().findings().getDescriptions(FindingKind.PROMISE_4))
                .anyMatch(
                        description -> description.contains("for service key") && description.contains("UNAVAILABLE"));
    }

    @Test
    void noVersionMemoryViolatesPromise2ForVersionsFromBeforeTheReadersBackup() {
        assertDetected(
                Defect.NO_VERSION_MEMORY,
                FindingKind.PROMISE_2,
                "40s",
                FREQUENT_PUBLISHES,
                "{at = '20s', kind = 'misbehave', mode = 'stale', role = 'floodfill', percent = 100}",
                "{at = '20s', kind = 'crash', role = 'relay', percent = 50, disk = 'old', backup_at = '18s', duration = '1s'}");
    }

    @Test
    void lateCallIsReportedOutsideEveryPrecondition() {
        assertDetected(
                Defect.LATE_TIMERS,
                FindingKind.LATE_CALL,
                "70s",
                "{at = '30s', kind = 'pause', role = 'floodfill', percent = 100}");
    }

    @Test
    void falseRejectionOfARoutersRecordIsAWrongAnswerAndAFailedPublish() {
        Report report = assertDetected(
                Defect.FALSE_REJECTIONS,
                FindingKind.WRONG_ANSWER,
                "90s",
                "{at = '60s', kind = 'join', role = 'relay', count = 3}");

        assertThat(report.getResults().findings().getDescriptions(FindingKind.PUBLISH_AVAILABILITY))
                .anyMatch(description -> description.startsWith("no save for router key"));
    }

    @Test
    void totalRefusalDuringASurgeIsBelowTheGoodputFloor() {
        Scenario scenario = ScenarioFile.parse("surge", """
                warmup = "10s"
                duration = "40s"
                event = [{ at = "10s", kind = "load", lookup_factor = 10.0, publish_factor = 1.0, duration = "20s" }]
                network = { routers = 60, floodfills = 12, services = 50, link_rtt_ms = [20, 200] }
                load = { lookups_per_second = 50, zipf_exponent = 0.0 }
                processor = { hosts = 2, datagram_us = 220, speed_ratio = 1 }
                """);

        Report control = runScenario(scenario, NodeCustomizer.NONE);
        Report defective = runScenario(scenario, Defect.TOTAL_REFUSAL_UNDER_OVERLOAD);

        assertThat(control.getViolationCount()).as(control::formatSummary).isZero();
        assertThat(control.toJson().at("/excused/overload_count").asLong())
                .as(control::formatSummary)
                .isPositive();
        assertThat(control.formatSummary()).containsPattern("0 violations; excused: [1-9]");
        assertThat(defective.getResults().getCount(CheckCount.REFUSALS_BELOW_GOODPUT_FLOOR))
                .as(defective::formatSummary)
                .isPositive();
        assertThat(defective.getResults().findings().getCount(FindingKind.PROMISE_1))
                .isGreaterThanOrEqualTo(defective.getResults().getCount(CheckCount.REFUSALS_BELOW_GOODPUT_FLOOR));
    }

    /** The host refuses a quarter of the publishes. Beyond 3 times the lookups, the control run has known issue 531. */
    @Test
    void lapseOfAStarvedServiceIsNotExcusedByOverload() {
        Report report = assertDetected(
                SINGLE_HOST_SCENARIO,
                Defect.STARVED_KEYS,
                FindingKind.PUBLISH_AVAILABILITY,
                "140s",
                SURGE_EVENTS.formatted("3.0"));

        assertThat(report.getResults().findings().getDescriptions(FindingKind.PUBLISH_AVAILABILITY))
                .anyMatch(description -> description.startsWith("lapse under overload"));
    }

    @Test
    @KnownIssue(bug = "531", failure = "expected no refusal below the goodput floor", maxRunCount = 16)
    void overloadedHostKeepsItsPublishesAboveTheGoodputFloor() {
        Report report = runScenario(
                parseScenario(SINGLE_HOST_SCENARIO, "140s", SURGE_EVENTS.formatted("6.0")), NodeCustomizer.NONE);
        long refusalCount = report.getResults().getCount(CheckCount.REFUSALS_BELOW_GOODPUT_FLOOR);

        assertThat(report.getViolationCount()).as(report::formatSummary).isEqualTo(refusalCount);
        assertThat(report.toJson().requiredAt("/publishes/by_status/SAVED").asLong())
                .as("saves among 600 publishes")
                .isGreaterThanOrEqualTo(80);
        assertThat(refusalCount)
                .as("expected no refusal below the goodput floor")
                .isZero();
    }

    @Test
    void directLookupViolatesAnonymity() {
        assertDetected(Defect.DIRECT_LOOKUP, FindingKind.ANONYMITY, "5s");
    }

    private static Report assertDetected(Defect defect, FindingKind expectedKind, String duration, String... events) {
        return assertDetected(BASE_SCENARIO, defect, expectedKind, duration, events);
    }

    private static Report assertDetected(
            String template, Defect defect, FindingKind expectedKind, String duration, String... events) {
        Scenario scenario = parseScenario(template, duration, events);
        Report control = runScenario(scenario, NodeCustomizer.NONE);
        assertThat(control.getViolationCount()).as(control::formatSummary).isZero();
        Report defective = runScenario(scenario, defect);
        assertThat(defective.getResults().findings().getCount(expectedKind))
                .as(() -> "detections of the defect: " + defective.formatSummary())
                .isPositive();
        return defective;
    }

    private static Scenario parseScenario(String template, String duration, String... events) {
        return ScenarioFile.parse(
                "defect", template.replace("DURATION", duration).replace("EVENTS", String.join(", ", events)));
    }

    private static Report runScenario(Scenario scenario, NodeCustomizer customizer) {
        return ScenarioSimulation.run(scenario, SimulationOptions.SINGLE_THREADED, customizer, line -> {})
                .report();
    }
}
