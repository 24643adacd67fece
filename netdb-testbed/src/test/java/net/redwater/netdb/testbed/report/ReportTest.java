package net.redwater.netdb.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.history.RemovalLog;
import net.redwater.netdb.testbed.history.TrafficCounter;
import net.redwater.netdb.testbed.history.WorkCounter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;

class ReportTest {
    private static final String EVENT_TEXT = "<script>\"a\" & b</script>";
    private static final RunSummary RUN = new RunSummary(
            "simulator",
            "real",
            1,
            20,
            10,
            5,
            new LatencyHistogram(3),
            List.of(new RunSummary.EventMarker(10, 20, EVENT_TEXT)),
            List.of());

    @TempDir
    Path directory;

    @Test
    void countsARefusalAsTenSecondsAndFindsTheWorstWindow() {
        PartialReport part = createPart(0, 60);
        for (int second = 0; second < 60; second++) {
            addLookup(part, part.liveKeyLookups(), second, 200_000, Outcome.FOUND);
            part.timeline().getInterval(second).addTraffic(TrafficCounter.TOTAL_BYTES, 6200);
        }
        addLookup(part, part.missingKeyLookups(), 59, 1000, Outcome.BUSY);
        addLookup(part, part.missingKeyLookups(), 0, 1000, Outcome.NOT_FOUND_UNCONFIRMED);

        JsonNode json = new Report(RUN, part).toJson();
        assertThat(json.at("/lookups/count").asInt()).isEqualTo(62);
        assertThat(json.at("/lookups/unconfirmed_count").asInt()).isOne();
        assertThat(json.at("/lookups/latency_ms/max").asDouble()).isEqualTo(10_000);
        assertThat(json.at("/lookups/live/latency_ms/p99").asDouble()).isEqualTo(200);
        assertThat(json.at("/lookups/missing/by_status/BUSY").asInt()).isOne();
        assertThat(json.at("/lookups/worst_window/start_s").asInt()).isEqualTo(50);
        assertThat(json.at("/lookups/worst_window/count").asInt()).isEqualTo(11);
        assertThat(json.at("/cost/bytes_per_lookup").asDouble()).isEqualTo(6000);
    }

    @Test
    void reportsGoodputTrueBusyLatencyAndMarginalDatagramsPerSegment() {
        PartialReport part = PartialReport.createEmpty(new Measurement(0, 30, 0, List.of(), List.of(0, 10)));
        part.hosts().add(new HostUsage(0, 0, 0));
        for (int second = 0; second < 30; second++) {
            SegmentStatistics segment = part.getSegment(second);
            segment.addLookup(createOperation(200_000, Outcome.FOUND));
            segment.addDatagrams(100);
            if (second >= 10) {
                segment.addLookup(createOperation(900_000, Outcome.NOT_FOUND));
                segment.addLookup(createOperation(5000, Outcome.BUSY));
                segment.addPublish(createOperation(1, Outcome.SAVED));
                segment.addDatagrams(50);
                segment.addWork(WorkCounter.QUERIES.apply(RequestType.MEMBERSHIP), 7);
            }
        }
        Report report = new Report(RUN, part);

        JsonNode surge = report.toJson().at("/segments/1");
        assertThat(surge.path("offered_per_second").asDouble()).isEqualTo(3);
        assertThat(surge.path("goodput_per_second").asDouble()).isEqualTo(2);
        assertThat(surge.path("success_p99_ms").asDouble()).isEqualTo(900);
        assertThat(surge.path("busy_p99_ms").asDouble()).isEqualTo(5);
        assertThat(surge.path("datagrams_per_success").asDouble()).isEqualTo(50);
        assertThat(surge.path("datagrams_per_added_success").asDouble()).isEqualTo(25);
        assertThat(surge.path("datagrams_per_router_second").asDouble()).isEqualTo(7.5);
        assertThat(surge.path("datagrams_per_successful_lookup").asDouble()).isEqualTo(75);
        assertThat(surge.path("membership_queries_per_second").asDouble()).isEqualTo(7);
        assertThat(report.formatSummary())
                .containsPattern("10 +3.00 +2.00 +0.00 +\\d+ +900 +20 +5.00 +0 +50.0 +1.00 +0");
    }

    @Test
    void leadsWithFailedCallsAlthoughNoneIsAViolation() throws IOException {
        PartialReport part = createPart(0, 10);
        for (int index = 0; index < 100; index++) {
            addLookup(part, part.liveKeyLookups(), 0, 1000, index < 38 ? Outcome.BUSY : Outcome.FOUND);
        }
        Report report = new Report(RUN, part);
        report.writeTo(directory);

        String failures = "38 of 100 lookups (38.0%) and 0 of 0 publishes failed; 0 lapses";
        assertThat(report.getViolationCount()).isZero();
        assertThat(report.formatSummary()).startsWith("Verdict: degraded; " + failures + "; 0 violations");
        assertThat(report.toJson().fieldNames().next()).isEqualTo("verdict");
        assertThat(report.toJson().at("/verdict/failed_lookup_percent").asDouble())
                .isEqualTo(38);
        assertThat(Files.readString(directory.resolve("report.html")))
                .containsSubsequence(">degraded</span></h1>", failures, "<table>")
                .doesNotContain(">passed<");
    }

    @Test
    void passesOnlyARunWithoutAnyBadResult() {
        assertThat(computeLevel(part -> {})).isEqualTo("passed");
        assertThat(computeLevel(part -> part.getSegment(0).addLapse())).isEqualTo("degraded");
        assertThat(computeLevel(part -> part.publishes().addOperation(createOperation(1, Outcome.UNAVAILABLE))))
                .isEqualTo("degraded");
        assertThat(computeLevel(part -> part.incrementCount(CheckCount.EXCUSED_FAILURES)))
                .isEqualTo("degraded");
        assertThat(computeLevel(part -> part.incrementCount(CheckCount.ANSWERS_AMONG_LIARS)))
                .isEqualTo("degraded");
        assertThat(computeLevel(part -> part.findings().addFindings(FindingKind.STALE_LOOKUP, 1, 0, () -> "")))
                .isEqualTo("degraded");
        assertThat(computeLevel(part -> part.findings().addFindings(FindingKind.PROMISE_3, 1, 0, () -> "")))
                .isEqualTo("failed");
    }

    @Test
    void drawsNoLatencyForSecondsWithoutALookup() {
        PartialReport part = createPart(0, 8);
        for (int second : List.of(0, 1, 5, 6, 7)) {
            addLookup(part, part.liveKeyLookups(), second, 400_000, Outcome.FOUND);
        }
        String chartSvg = TimelineChart.render(new Report(RUN, part).toJson(), "title");

        String latencyPanel = chartSvg.substring(0, chartSvg.indexOf("Lookups per second"));
        assertThat(Pattern.compile("points=\"([^\"]*)").matcher(latencyPanel).results())
                .extracting(line -> line.group(1).split(" ", -1).length)
                .as("point counts of the lines of p50 and p99")
                .containsExactly(2, 3, 2, 3);
    }

    @Test
    void comparesStoreTrafficWithOneStorePerPublishEvenIfEpochsMostlyOverlap() {
        PartialReport part = createPart(0, 60);
        for (int second = 0; second < 60; second++) {
            long routingKeyCount = second < 50 ? 2 : 1;
            part.timeline().getInterval(second).addStoresOfPublish(routingKeyCount);
            part.timeline().getInterval(second).addTraffic(TrafficCounter.FLOOD_BYTES, 15_000 * routingKeyCount);
        }
        JsonNode stores = new Report(RUN, part).toJson().path("stores");
        assertThat(stores.path("flood_bytes_per_store").asDouble()).isEqualTo(15_000);
        assertThat(stores.path("worst_window_over_usual").asDouble()).isEqualTo(2);
    }

    @Test
    void partsOfAFullSizeRunFit64KiBAndMergeWithoutLoss() throws IOException {
        PartialReport expected = PartialReport.createEmpty(createMeasurement(720));
        List<PartialReport> parts = new ArrayList<>();
        for (int hostIndex = 0; hostIndex < 3; hostIndex++) {
            PartialReport part = createPart(hostIndex, 720);
            addHostLoad(part, hostIndex);
            addHostLoad(expected, hostIndex);
            expected.hosts().addAll(part.hosts());
            part.findings().retainViolation(new Violation(FindingKind.PROMISE_3, 0, null));
            Path file = directory.resolve("part" + hostIndex);
            part.write(file);
            assertThat(Files.size(file)).isLessThan(64 * 1024);
            parts.add(PartialReport.read(file));
        }
        JsonNode json = new Report(RUN, PartialReport.merge(parts)).toJson();
        assertThat(json).isEqualTo(new Report(RUN, expected).toJson());
        assertThat(json.at("/violations/promise_1").asInt()).isEqualTo(3 * 720);
        assertThat(json.at("/examples/promise_1")).hasSize(Findings.MAX_EXAMPLES);
        assertThat(json.at("/hosts/median_cpu_percent").asDouble()).isEqualTo(10);
        assertThat(json.at("/hosts/busiest_cpu_percent").asDouble()).isEqualTo(20);
    }

    @Test
    void refusesARepeatedHostAnotherRunAndAnotherFormat() throws IOException {
        assertThatThrownBy(() -> PartialReport.merge(List.of(createPart(0, 60), createPart(0, 60))))
                .hasMessageContaining("already merged");
        assertThatThrownBy(() -> PartialReport.merge(List.of(createPart(0, 60), createPart(1, 30))))
                .hasMessageContaining("durationSeconds=30");
        Path file = directory.resolve("publishes");
        new PublishHistory(List.of(), new RemovalLog()).write(file);
        assertThatThrownBy(() -> PartialReport.read(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(file.toString());
    }

    @Test
    void writesWellFormedFilesForARunWithoutOperationsAndEscapesText() throws Exception {
        PartialReport part = createPart(0, 3);
        part.findings().addFindings(FindingKind.ANONYMITY, 2, 1, () -> EVENT_TEXT);
        Report report = new Report(RUN, part);
        report.writeTo(directory);

        assertThat(report.getViolationCount()).isEqualTo(2);
        assertThat(report.formatSummary()).contains("anonymity: 2", EVENT_TEXT);
        assertThat(Files.readString(directory.resolve("report.json"))).doesNotContain("NaN", "Infinity");
        assertThat(Files.readString(directory.resolve("report.html")))
                .contains("<svg", "&lt;script&gt;")
                .doesNotContain("<script", "NaN");
        Document chart = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(directory.resolve("timeline.svg").toFile());
        assertThat(chart.getDocumentElement().getTextContent()).contains(EVENT_TEXT);
    }

    private static String computeLevel(Consumer<PartialReport> modifier) {
        PartialReport part = createPart(0, 10);
        addLookup(part, part.liveKeyLookups(), 0, 1000, Outcome.FOUND);
        modifier.accept(part);
        return new Report(RUN, part).toJson().at("/verdict/level").asText();
    }

    private static Measurement createMeasurement(int durationSeconds) {
        return new Measurement(0, durationSeconds, 0, List.of(new Target(1, true, 10, 20)));
    }

    /** Each host uses 10% of a core more than the previous one. */
    private static PartialReport createPart(int hostIndex, int durationSeconds) {
        PartialReport part = PartialReport.createEmpty(createMeasurement(durationSeconds));
        part.hosts().add(new HostUsage(hostIndex, 100_000L * hostIndex * durationSeconds, 1000));
        return part;
    }

    /** Adds the share of one of 1,000 hosts: 40 lookups and a publish per second. */
    private static void addHostLoad(PartialReport part, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        for (int second = 0; second < part.measurement().durationSeconds(); second++) {
            IntervalStatistics interval = part.timeline().getInterval(second);
            for (int index = 0; index < 40; index++) {
                addLookup(
                        part,
                        index < 28 ? part.liveKeyLookups() : part.missingKeyLookups(),
                        second,
                        random.nextLong(100_000, 1_500_000),
                        Outcome.FOUND);
            }
            Operation publish = createOperation(random.nextLong(500_000, 4_000_000), Outcome.SAVED);
            part.publishes().addOperation(publish);
            interval.getPublishes().addOperation(publish);
            interval.addStoresOfPublish(2);
            part.targets().get(0).lookups().addOperation(createOperation(random.nextLong(1_500_000), Outcome.FOUND));
            Stream.of(TrafficCounter.values())
                    .forEach(counter -> interval.addTraffic(counter, random.nextInt(300_000)));
            String description = "violation " + random.nextLong();
            part.findings().addFindings(FindingKind.PROMISE_1, 1, second + random.nextDouble(), () -> description);
            part.incrementCount(CheckCount.PROMISE_1_LOOKUPS);
        }
    }

    private static void addLookup(
            PartialReport part, OperationStatistics totals, int second, long latencyMicros, Outcome outcome) {
        Operation lookup = createOperation(latencyMicros, outcome);
        totals.addOperation(lookup);
        part.timeline().getInterval(second).getLookups().addOperation(lookup);
    }

    private static Operation createOperation(long latencyMicros, Outcome outcome) {
        return new Operation(0, KeyId.ofService(0), 0, 0, latencyMicros, outcome, 0, 0, 0, 0, "");
    }
}
