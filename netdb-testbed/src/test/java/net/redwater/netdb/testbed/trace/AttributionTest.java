package net.redwater.netdb.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.runtime.Tracer;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import net.redwater.netdb.testbed.socket.LoopbackRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each scenario has one known cause of latency besides its links, which the breakdown must name. */
class AttributionTest {
    private static final String EQUAL_LINKS = "link_rtt_ms = [100, 100]";
    private static final String UNEQUAL_LINKS = "link_rtt_ms = [20, 200]";
    private static final String LOAD = "lookups_per_second = 100, missing_key_percent = 30, zipf_exponent = 0";

    /** Lookups that take 10 s still find their router without another, and so wait for no permit. */
    private static final String SPARSE_LOAD = "lookups_per_second = 2";

    @Test
    void missingKeyOnEqualLinksTakesFourRoundTripsAndNothingElse() {
        JsonNode json = simulate(EQUAL_LINKS, LOAD, "");

        JsonNode median = json.at("/latency_breakdown/missing_keys/median");
        assertThat(getMillis(median, "link_delay")).isCloseTo(400, within(0.5));
        assertThat(median.path("mean_ms").asDouble()).isCloseTo(400, within(0.5));
        assertThat(json.at("/latency_breakdown/hot_keys/count").asLong()).isZero();
        assertThat(json.at("/latency_breakdown/missing_keys/count")).isEqualTo(json.at("/lookups/missing/count"));
    }

    @Test
    void unequalLinksAddAWaitForTheQuorum() {
        JsonNode json = simulate(UNEQUAL_LINKS, LOAD, "");

        JsonNode median = json.at("/latency_breakdown/median");
        assertThat(findLargestDelay(median)).isEqualTo("quorum_wait");
        assertThat(median.path("mean_ms").asDouble())
                .isCloseTo(json.at("/lookups/latency_ms/p50").asDouble(), withinPercentage(3));
        assertThat(json.at("/latency_breakdown/slowest_percent/mean_ms").asDouble())
                .isBetween(
                        0.97 * json.at("/lookups/latency_ms/p99").asDouble(),
                        json.at("/lookups/latency_ms/max").asDouble());
    }

    @Test
    void lossIsRepairedOnLinks() {
        JsonNode json = simulate(EQUAL_LINKS + ", loss_percent = 0.5", LOAD, "");

        JsonNode slowest = json.at("/latency_breakdown/missing_keys/slowest_percent");
        assertThat(getMillis(slowest, "link_delay")).isCloseTo(400, within(0.5));
        assertThat(getMillis(slowest, "cell_repair")).isGreaterThan(100);
    }

    @Test
    void slowVersionWritesDelayOnlyLookupsThatFindARecord() {
        JsonNode json = simulateSlowDisk(Storage.Table.VERSIONS, LOAD);

        assertThat(getMillis(json.at("/latency_breakdown/other_keys/median"), "version_fsync"))
                .isCloseTo(305, within(3.0));
        assertThat(getMillis(json.at("/latency_breakdown/missing_keys/slowest_percent"), "version_fsync"))
                .isZero();
    }

    @Test
    void slowRecordWritesDelayOnlyPublishes() {
        JsonNode json = simulateSlowDisk(Storage.Table.RECORDS, LOAD + ", republish_interval = \"60s\"");

        assertThat(getMillis(json.at("/latency_breakdown/publishes/median"), "record_fsync"))
                .isCloseTo(305, within(3.0));
        assertThat(getMillis(json.at("/latency_breakdown/slowest_percent"), "record_fsync"))
                .isZero();
    }

    @Test
    void busyHostsQueueDatagrams() {
        JsonNode json = simulate(
                EQUAL_LINKS,
                LOAD,
                "processor = { hosts = 4, datagram_us = 20, steal = { period = \"1s\", duration = \"100ms\", percent = 99 } }");

        JsonNode slowest = json.at("/latency_breakdown/missing_keys/slowest_percent");
        assertThat(findLargestDelay(slowest)).isIn("host_queue", "computation");
        assertThat(getMillis(slowest, "host_queue")).isGreaterThan(20);
    }

    @Test
    void thinUplinksQueueDatagrams() {
        JsonNode json = simulate(
                EQUAL_LINKS + ", uplink_kbytes_per_second = { floodfill = [128, 128], relay = [64, 64] }", LOAD, "");

        JsonNode median = json.at("/latency_breakdown/missing_keys/median");
        assertThat(findLargestDelay(median)).isEqualTo("uplink_queue");
        assertThat(getMillis(median, "link_delay")).isCloseTo(400, within(0.5));
    }

    @Test
    void onlyAHotKeyWaitsForProxies() {
        JsonNode json = simulate(
                EQUAL_LINKS,
                "lookups_per_second = 700, zipf_exponent = 0",
                "event = [{ at = \"5s\", kind = \"flash_crowd\", target = 7, percent = 90 }]");

        JsonNode hotKeys = json.at("/latency_breakdown/hot_keys");
        assertThat(hotKeys.path("count")).isEqualTo(json.at("/targets/0/lookup_count"));
        assertThat(findLargestDelay(hotKeys.path("median"))).isEqualTo("proxy_attestation");
        assertThat(getMillis(hotKeys.path("slowest_percent"), "proxy_batch")).isPositive();
        assertThat(getMillis(json.at("/latency_breakdown/other_keys/slowest_percent"), "proxy_attestation"))
                .isZero();
    }

    @Test
    void crashOfRelaysCostsFurtherAttemptsInItsSegment() {
        JsonNode json = simulate(
                EQUAL_LINKS, LOAD, "event = [{ at = \"10s\", kind = \"crash\", role = \"relay\", percent = 15 }]");

        assertThat(getMillis(json.at("/segments/0/latency_breakdown/median"), "further_attempts_silence"))
                .isZero();
        assertThat(findLargestDelay(json.at("/segments/1/latency_breakdown/slowest_percent")))
                .isEqualTo("further_attempts_silence");
    }

    @Test
    void silentReplicasCostATimeoutAndTheRoundTripOfTheirReplacements() {
        JsonNode json = simulate(
                EQUAL_LINKS,
                LOAD,
                "event = [{ at = \"0s\", kind = \"misbehave\", mode = \"drop\", role = \"floodfill\", percent = 10 }]");

        JsonNode slowest = json.at("/latency_breakdown/missing_keys/slowest_percent");
        assertThat(getMillis(slowest, "link_delay")).isCloseTo(400, within(0.5));
        assertThat(getMillis(slowest, "fan_out_timeout")).isPositive();
        assertThat(getMillis(slowest, "quorum_wait")).isGreaterThan(90);
    }

    @Test
    void failedLookupCountsTenSeconds() {
        JsonNode json = simulate(
                EQUAL_LINKS,
                SPARSE_LOAD,
                "event = [{ at = \"0s\", kind = \"misbehave\", mode = \"drop\", role = \"floodfill\", percent = 100 }]");

        JsonNode median = json.at("/latency_breakdown/median");
        assertThat(median.path("mean_ms").asDouble()).isCloseTo(10_000, within(0.1));
        assertThat(getMillis(median, "failure_penalty")).isBetween(300.0, 1000.0);
        assertThat(findLargestDelay(median)).isEqualTo("further_attempts_response");
    }

    @Test
    void busyReplicasCostFurtherAttemptsAfterRefusals() {
        JsonNode json = simulate(
                EQUAL_LINKS,
                SPARSE_LOAD,
                "event = [{ at = \"0s\", kind = \"misbehave\", mode = \"busy\", role = \"floodfill\", percent = 100 }]");

        assertThat(findLargestDelay(json.at("/latency_breakdown/median"))).isEqualTo("further_attempts_refusal");
    }

    @Test
    void tracingChangesNoOtherFigure() {
        NodeCustomizer untraced = new NodeCustomizer() {
            @Override
            public Environment customizeEnvironment(int routerIndex, Environment environment) {
                return environment.withTracer(Tracer.NONE);
            }
        };
        String network = UNEQUAL_LINKS + ", loss_percent = 2";
        JsonNode withoutSpans = runSimulation(network, LOAD, "", untraced).toJson();
        JsonNode withSpans = simulate(network, LOAD, "");

        assertThat(getMillis(withoutSpans.at("/latency_breakdown/slowest_percent"), "unexplained"))
                .isGreaterThan(100);
        for (JsonNode json : List.of(withoutSpans, withSpans)) {
            json.findParents("latency_breakdown").forEach(parent -> ((ObjectNode) parent).remove("latency_breakdown"));
        }
        assertThat(withSpans).isEqualTo(withoutSpans);
    }

    @Test
    void summaryAndPageShowTheParts(@TempDir Path directory) throws IOException {
        Report report = runSimulation(
                EQUAL_LINKS, "lookups_per_second = 20, missing_key_percent = 100", "", NodeCustomizer.NONE);

        report.writeTo(directory);

        assertThat(report.formatSummary()).containsPattern("median +400 ms: link_delay 400\n");
        assertThat(Files.readString(directory.resolve("report.html")))
                .containsPattern("link_delay</th><td>400 / \\d+</td>")
                .contains("<title>Latency by cause</title>", "missing keys")
                .doesNotContain("hot keys", "proxy_batch");
    }

    /** The records need cells of the maximum size, to which the trailer adds. */
    @Test
    void pathsCrossRealSockets(@TempDir Path directory) throws IOException {
        String scenario = """
                setup = "3s"
                warmup = "3s"
                duration = "4s"
                network = { routers = 30, floodfills = 12, services = 4, link_rtt_ms = [40, 40] }
                load = { lookups_per_second = 50, record_bytes = [2500, 2500] }
                """;

        JsonNode json = LoopbackRun.runScenario(ScenarioFile.parse("test", scenario), 1, directory, line -> {})
                .createReport()
                .toJson();

        JsonNode median = json.at("/latency_breakdown/other_keys/median");
        assertThat(json.at("/lookups/by_status/FOUND").asLong()).isPositive();
        // In a network of this size a last relay may be a replica, whose own reply is then the first.
        assertThat(getMillis(median, "link_delay")).isBetween(110.0, 170.0);
        assertThat(getMillis(median, "link_delay") + getMillis(median, "quorum_wait"))
                .isGreaterThan(150);
        assertThat(getMillis(median, "network_transit")).isPositive();
        assertThat(getMillis(median, "computation")).isPositive();
        assertExplained(json);
    }

    private static JsonNode simulateSlowDisk(Storage.Table slowTable, String load) {
        NodeCustomizer customizer = new NodeCustomizer() {
            @Override
            public Environment customizeEnvironment(int routerIndex, Environment environment) {
                return environment.withStorage(new ForwardingStorage(environment.storage()) {
                    @Override
                    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
                        super.put(
                                table,
                                key,
                                value,
                                table != slowTable
                                        ? callback
                                        : durable -> environment
                                                .scheduler()
                                                .schedule(300, () -> callback.handleCompletion(durable)));
                    }
                });
            }
        };
        return assertExplained(runSimulation(EQUAL_LINKS, load, "", customizer).toJson());
    }

    private static JsonNode simulate(String network, String load, String otherKeys) {
        return assertExplained(
                runSimulation(network, load, otherKeys, NodeCustomizer.NONE).toJson());
    }

    private static Report runSimulation(String network, String load, String otherKeys, NodeCustomizer customizer) {
        String scenario = """
                warmup = "10s"
                duration = "20s"
                network = { routers = 120, floodfills = 40, services = 100, %s }
                load = { %s }
                %s
                """.formatted(network, load, otherKeys);
        return ScenarioSimulation.run(
                        ScenarioFile.parse("test", scenario), SimulationOptions.SINGLE_THREADED, customizer, line -> {})
                .report();
    }

    /** Checks every band of the report: its parts add up, and at most 1% of it is unexplained. */
    private static JsonNode assertExplained(JsonNode json) {
        assertThat(json.at("/latency_breakdown/count")).isEqualTo(json.at("/lookups/count"));
        assertThat(json.findParents("parts_ms")).isNotEmpty().allSatisfy(band -> {
            double meanMillis = band.path("mean_ms").asDouble();
            assertThat(band.path("parts_ms")
                            .valueStream()
                            .mapToDouble(JsonNode::asDouble)
                            .sum())
                    .isCloseTo(meanMillis, within(1e-6));
            assertThat(Math.abs(getMillis(band, "unexplained"))).as("%s", band).isLessThanOrEqualTo(meanMillis / 100);
        });
        return json;
    }

    /** Returns the name of the largest part other than {@code link_delay}. */
    private static String findLargestDelay(JsonNode band) {
        return band.path("parts_ms")
                .propertyStream()
                .filter(part ->
                        !part.getKey().equals("link_delay") && part.getValue().asDouble() > 0)
                .max(Comparator.comparingDouble(part -> part.getValue().asDouble()))
                .map(Map.Entry::getKey)
                .orElse("none");
    }

    private static double getMillis(JsonNode band, String partName) {
        return band.path("parts_ms").required(partName).asDouble();
    }
}
