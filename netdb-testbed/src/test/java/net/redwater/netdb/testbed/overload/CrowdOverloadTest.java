package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.runtime.SeededRandom;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * A key just below the hot rate gets 8 times its lookups for 3 s. The cost of a datagram stands for the little reserve of a busy host.
 * The table has a floodfill for every rank of proxies, because their number bounds the batches that the replicas receive.
 */
class CrowdOverloadTest {
    /** The crowd's 3 s, and the 10 s in which its calls end. */
    private static final int RECOVERY_SECONDS = 13;

    private static final Map<Long, Report> REPORTS_BY_SALT = new HashMap<>();

    @Test
    @FailureRate(runCount = 6, maxFailureCount = 3, failure = "second from which no lookup fails")
    void keyJustBelowTheHotRateRecoversFromSaturatedReplicas() {
        Report report = getReport();

        assertThat(report.toJson()
                        .requiredAt("/lookups/failures_on_other_hosts_until_s")
                        .asDouble())
                .as("end of the failures, in a run of 16 s")
                .isLessThan(16);
        assertRecovery(report);
    }

    @Test
    @KnownIssue(bug = "1137", failure = "second from which no lookup fails")
    void keyRecoversOnReplicasThatCannotAnswerItsDirectLookups() {
        assertRecovery(runCrowd(3200));
    }

    @Test
    @KnownIssue(bug = "1140", failure = "violations in a sudden crowd")
    void suddenCrowdViolatesNoPromise() {
        Report report = getReport();

        assertThat(report.getViolationCount())
                .as("violations in a sudden crowd: %s", report.toJson().at("/violations"))
                .isZero();
    }

    private static Report getReport() {
        return REPORTS_BY_SALT.computeIfAbsent(SeededRandom.readSalt(), unused -> runCrowd(2000));
    }

    private static Report runCrowd(int datagramMicros) {
        return ScenarioSimulation.run(ScenarioFile.parse("crowd", """
                setup = "10s"
                warmup = "2s"
                duration = "16s"
                event = [
                  { at = "0s", kind = "load", lookup_factor = 10.0, publish_factor = 1.0 },
                  { at = "0s", duration = "3s", kind = "load", lookup_factor = 8.0, publish_factor = 1.0 },
                ]
                [network]
                routers = 600
                floodfills = 500
                services = 1
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                [load]
                lookups_per_second = 23
                [processor]
                datagram_us = %d
                key_agreement_us = 240
                link_timers = true
                """.formatted(datagramMicros)))
                .report();
    }

    private static void assertRecovery(Report crowdReport) {
        JsonNode json = crowdReport.toJson();

        assertThat(json.requiredAt("/timeline/1/lookup_p50_ms").asDouble())
                .as("latency while the replicas are saturated")
                .isGreaterThan(2000);
        assertThat(json.requiredAt("/lookups/failures_on_other_hosts_until_s").asDouble())
                .as("second from which no lookup fails")
                .isLessThanOrEqualTo(RECOVERY_SECONDS);
    }
}
