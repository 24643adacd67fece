package net.redwater.netdb.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.scenario.TestScenarios;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.telemetry.EchoSample;
import net.redwater.netdb.testbed.telemetry.HostTelemetry;
import net.redwater.netdb.testbed.telemetry.MachineCounter;
import net.redwater.netdb.testbed.telemetry.MachineSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineFiguresTest {
    private static final int HOST_COUNT = 10;
    private static final long SECOND_MICROS = 1_000_000;
    private static final Measurement MEASUREMENT = new Measurement(0, 20, 0, List.of(), List.of(0, 10));
    private static final Plan PLAN = Plan.createWithoutEndpoints(TestScenarios.createScenario(""), List.of());

    @TempDir
    Path directory;

    @Test
    void namesTheWorstHostOfEachFigureInEachSegment() throws IOException {
        JsonNode json = createReport(mergeHosts()).toJson();

        assertThat(json.at("/segments/0/hosts/stolen_percent/worst").asDouble()).isZero();
        assertThat(json.at("/segments/1/hosts/stolen_percent"))
                .hasToString("{\"median\":16.0,\"p90\":32.0,\"worst\":36.0,\"worst_host\":9}");
        assertThat(json.at("/hosts/stolen_percent/worst").asDouble()).isEqualTo(18);
        assertThat(json.at("/segments/1/hosts/idle_percent"))
                .hasToString("{\"median\":34.0,\"p90\":18.0,\"worst\":14.0,\"worst_host\":9}");
        assertThat(json.at("/hosts/success_p99_ms/worst_host").asInt()).isEqualTo(9);
        JsonNode host = json.at("/hosts/by_host/3");
        assertThat(host.path("computing_percent").asDouble()).isEqualTo(35);
        assertThat(host.path("kernel_percent").asDouble()).isEqualTo(10);
        assertThat(host.path("disk_percent").asDouble()).isEqualTo(5);
        assertThat(host.path("outside_process_percent").asDouble()).isEqualTo(15);
        assertThat(host.path("max_timer_lag_ms").asDouble()).isEqualTo(19);
        assertThat(host.at("/segments/1/success_p50_ms").asDouble()).isEqualTo(503);
        assertThat(host.has("udp_drops_per_second")).isFalse();
    }

    @Test
    void mergesTheEchoesOfTheMeasuredPartAndCountsLostOnes() throws IOException {
        Report report = createReport(mergeHosts());

        JsonNode total = report.toJson().path("measured_baseline_latency_ms");
        assertThat(total.path("echo_count").asInt()).isEqualTo(20 * HOST_COUNT);
        assertThat(total.path("lost_count").asInt()).isEqualTo(HOST_COUNT);
        assertThat(total.path("p50").asDouble()).isCloseTo(398, within(0.5));
        assertThat(total.path("p99").asDouble()).isEqualTo(450);
        JsonNode segments = report.toJson().path("segments");
        assertThat(segments.at("/0/measured_baseline_latency_ms/excess"))
                .hasToString("{\"mean\":-2.0,\"p50\":0.0,\"p99\":0.0}");
        assertThat(segments.at("/1/measured_baseline_latency_ms/excess/mean").asDouble())
                .isEqualTo(50);
        assertThat(report.formatSummary()).contains("10 of 200 lost");
    }

    @Test
    void hasNoSetupTimeForAHostWithAnUnsavedService() throws IOException {
        PartialReport merged = mergeHosts();
        merged.hostFigures()
                .replaceAll(host -> host.hostIndex() == 2
                        ? host
                        : new HostProfile.Figures(
                                host.hostIndex(), 1000L * host.hostIndex(), host.total(), host.segments()));

        assertThat(createReport(merged).toJson().at("/hosts/setup_s"))
                .hasToString("{\"half\":5.0,\"p90\":9.0,\"all\":null,\"last_host\":2}");
    }

    @Test
    void endsTheSetupWithTheLastFirstSaveOfAService() {
        RunResult run =
                ScenarioSimulation.run(ScenarioFile.parse("test.toml", """
                        setup = "60s"
                        duration = "30s"
                        network = { routers = 24, floodfills = 12, services = 48 }
                        load = { lookups_per_second = 1, republish_interval = "30s" }
                        """)).run();
        PartialReport part = run.checkHistory();
        HostProfile.addToReport(part, 0, run.plan(), run.history(), new HostTelemetry(List.of(), List.of()));

        long lastStartMillis = run.plan().getSetup().getFirstPublishMillis(47);
        assertThat(part.hostFigures().get(0).setupMillis()).isBetween(lastStartMillis, lastStartMillis + 10_000);
    }

    @ParameterizedTest
    @CsvSource({"8, 70, 0, 30, 70", "60, 70, 0, 30, 70", "24, 70, 10, 24, 66", "8, 70, 10, 22, 68"})
    void boundsSampledBusyTimeByTheExactIdleTime(
            long sampledMicros,
            long idleMicros,
            long stolenMicros,
            double expectedBusyPercent,
            double expectedIdlePercent) {
        MachineSample sample = new MachineSample(
                0,
                Map.of(
                        MachineCounter.CORE_MICROS,
                        100L,
                        MachineCounter.PROCESS_CPU_MICROS,
                        22L,
                        MachineCounter.USER_MICROS,
                        sampledMicros * 3 / 4,
                        MachineCounter.KERNEL_MICROS,
                        sampledMicros / 4,
                        MachineCounter.IDLE_MICROS,
                        idleMicros,
                        MachineCounter.STOLEN_MICROS,
                        stolenMicros));

        assertThat(HostFigure.computeAll(List.of(sample), new SegmentStatistics()))
                .containsEntry(HostFigure.COMPUTING_PERCENT, 0.75 * expectedBusyPercent)
                .containsEntry(HostFigure.KERNEL_PERCENT, 0.25 * expectedBusyPercent)
                .containsEntry(HostFigure.IDLE_PERCENT, expectedIdlePercent);
    }

    private static Report createReport(PartialReport results) {
        return Report.create(PLAN, results, "sockets", "real");
    }

    private PartialReport mergeHosts() throws IOException {
        List<PartialReport> parts = new ArrayList<>();
        for (int hostIndex = HOST_COUNT - 1; hostIndex >= 0; hostIndex--) {
            PartialReport part = PartialReport.createEmpty(MEASUREMENT);
            part.hosts().add(new HostUsage(hostIndex, 0, 0));
            long latencyMicros = 500_000 + 1000L * hostIndex;
            part.getSegment(10)
                    .addLookup(
                            new Operation(0, KeyId.ofService(0), 0, 0, latencyMicros, Outcome.FOUND, 0, 0, 0, 0, ""));
            HostHistory history = new HostHistory(() -> 0);
            history.createRecorder(PLAN.getServiceHost(0), () -> 0);
            ByteWriter writer = new ByteWriter();
            createTelemetry(hostIndex).encode(writer);
            HostProfile.addToReport(
                    part, hostIndex, PLAN, history, HostTelemetry.decode(new ByteReader(writer.toByteArray())));
            part.write(directory.resolve("part"));
            parts.add(PartialReport.read(directory.resolve("part")));
        }
        return PartialReport.merge(parts);
    }

    /** From second 10, each host loses 4% more to the hypervisor than the previous one, and echoes are 50 ms late. */
    private static HostTelemetry createTelemetry(int hostIndex) {
        List<MachineSample> samples = new ArrayList<>();
        List<EchoSample> echoes = new ArrayList<>();
        for (long second = -5; second < 25; second++) {
            long stolenMicros = second < 10 ? 0 : 40_000L * hostIndex;
            samples.add(new MachineSample(
                    (second + 1) * SECOND_MICROS + 300,
                    Map.of(
                            MachineCounter.ELAPSED_MICROS,
                            SECOND_MICROS,
                            MachineCounter.CORE_MICROS,
                            SECOND_MICROS,
                            MachineCounter.PROCESS_CPU_MICROS,
                            300_000L,
                            MachineCounter.USER_MICROS,
                            350_000L,
                            MachineCounter.KERNEL_MICROS,
                            100_000L,
                            MachineCounter.DISK_WAIT_MICROS,
                            50_000L,
                            MachineCounter.STOLEN_MICROS,
                            stolenMicros,
                            MachineCounter.IDLE_MICROS,
                            500_000 - stolenMicros,
                            MachineCounter.TIMER_PROBES,
                            10L,
                            MachineCounter.MAX_TIMER_LAG_MILLIS,
                            second)));
            long roundTripMicros = second < 10 ? 398_000 : 450_000;
            echoes.add(
                    new EchoSample(second * SECOND_MICROS, 400_000, second == 15 ? EchoSample.LOST : roundTripMicros));
        }
        return new HostTelemetry(samples, echoes);
    }
}
