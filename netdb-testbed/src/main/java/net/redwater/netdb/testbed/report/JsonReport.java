package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult.Status;

/** Builds report.json. The text and HTML forms read their figures from this tree, so they cannot disagree with it. */
final class JsonReport {
    static final List<Status> LOOKUP_STATUSES =
            List.of(Status.FOUND, Status.NOT_FOUND, Status.BUSY, Status.UNAVAILABLE, Status.REJECTED);
    static final List<Status> PUBLISH_STATUSES =
            List.of(Status.SAVED, Status.BUSY, Status.UNAVAILABLE, Status.REJECTED);

    private JsonReport() {}

    static ObjectNode build(RunSummary run, PartialReport results) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        Timeline timeline = results.timeline();
        int seconds = timeline.durationSeconds();
        new Verdict(results).writeTo(root);
        putRun(root.putObject("run"), run, results);

        ObjectNode lookups = root.putObject("lookups");
        putOperations(lookups, results.sumLookups(), seconds, LOOKUP_STATUSES);
        putOperations(lookups.putObject("live"), results.liveKeyLookups(), seconds, LOOKUP_STATUSES);
        putOperations(lookups.putObject("missing"), results.missingKeyLookups(), seconds, LOOKUP_STATUSES);
        putWorstWindow(lookups, timeline, IntervalStatistics::getLookups, LOOKUP_STATUSES);
        putFailureOrigins(lookups, timeline);

        ObjectNode publishes = root.putObject("publishes");
        putOperations(publishes, results.publishes(), seconds, PUBLISH_STATUSES);
        putWorstWindow(publishes, timeline, IntervalStatistics::getPublishes, PUBLISH_STATUSES);

        root.putObject("baseline_latency_ms")
                .put("p50", run.baselineLatency().getPercentileMillis(50))
                .put("p99", run.baselineLatency().getPercentileMillis(99));
        putFindingCounts(root, results);
        ArrayNode targets = root.putArray("targets");
        results.targets().forEach(target -> putTarget(targets.addObject(), target));
        CostFigures.putAll(root, results);
        SegmentFigures.putAll(root, run, results);
        MachineFigures.putAll(root, results);
        putExamples(root.putObject("examples"), results.findings());
        ArrayNode steps = root.putArray("timeline");
        timeline.getSteps().forEach(step -> putStep(steps.addObject(), step));
        return root;
    }

    private static void putRun(ObjectNode node, RunSummary run, PartialReport results) {
        node.put("mode", run.mode())
                .put("crypto", run.crypto())
                .put("seed", run.seed())
                .put("routers", run.routerCount())
                .put("floodfills", run.floodfillCount())
                .put("services", run.serviceCount())
                .put("duration_s", results.measurement().durationSeconds())
                .put("clock_allowance_ms", results.measurement().clockAllowanceMicros() / 1000.0);
        ObjectNode settings = node.putObject("non_default_settings");
        run.settings()
                .forEach(setting -> settings.putObject(setting.name())
                        .put("value", setting.value())
                        .put("default", setting.shippedValue()));
        ArrayNode events = node.putArray("events");
        for (RunSummary.EventMarker event : run.events()) {
            events.addObject()
                    .put("at_s", event.atSeconds())
                    .put("until_s", event.untilSeconds())
                    .put("description", event.description());
        }
    }

    private static void putOperations(
            ObjectNode node, OperationStatistics operations, int seconds, List<Status> statuses) {
        node.put("count", operations.getCount()).put("per_second", CostFigures.divide(operations.getCount(), seconds));
        ObjectNode byStatus = node.putObject("by_status");
        statuses.forEach(status -> byStatus.put(status.name(), operations.getCount(status)));
        node.put("failed_count", operations.getFailedCount())
                .put("unconfirmed_count", operations.getUnconfirmedCount());
        putLatency(node, operations);
    }

    private static void putFailureOrigins(ObjectNode lookups, Timeline timeline) {
        IntervalStatistics total = timeline.getTotal().statistics();
        lookups.put("failed_on_impaired_hosts", total.getImpairedFailureCount())
                .put("failed_on_other_hosts", total.getOtherFailureCount())
                .put(
                        "failures_on_other_hosts_until_s",
                        timeline.getSteps().stream()
                                .filter(step -> step.statistics().getOtherFailureCount() > 0)
                                .mapToInt(step -> step.startSecond() + step.lengthSeconds())
                                .max()
                                .orElse(0));
    }

    private static void putLatency(ObjectNode node, OperationStatistics operations) {
        node.putObject("latency_ms")
                .put("p50", operations.getLatencyMillis(50))
                .put("p99", operations.getLatencyMillis(99))
                .put("p999", operations.getLatencyMillis(99.9))
                .put("max", operations.getLatencyMillis(100));
    }

    private static void putWorstWindow(
            ObjectNode parent,
            Timeline timeline,
            Function<IntervalStatistics, OperationStatistics> selector,
            List<Status> statuses) {
        Comparator<OperationStatistics> severity = Comparator.comparingDouble(
                        (OperationStatistics operations) -> operations.getLatencyMillis(99))
                .thenComparingLong(OperationStatistics::getFailedCount);
        Window worst = timeline.findWorstWindow(Comparator.comparing(selector.compose(Window::statistics), severity));
        ObjectNode node = parent.putObject("worst_window").put("start_s", worst.startSecond());
        putOperations(node, selector.apply(worst.statistics()), worst.lengthSeconds(), statuses);
    }

    private static void putFindingCounts(ObjectNode root, PartialReport results) {
        Findings findings = results.findings();
        ObjectNode violations = root.putObject("violations");
        Stream.of(FindingKind.values())
                .filter(FindingKind::isViolation)
                .forEach(kind -> violations.put(kind.getFieldName(), findings.getCount(kind)));
        ExcusedCounts.of(results).writeTo(root);
        root.putObject("outside_precondition")
                .put("lookup_count", results.getCount(CheckCount.OUTSIDE_PRECONDITION_LOOKUPS))
                .put("failed_count", findings.getCount(FindingKind.FAILED_LOOKUP))
                .put("stale_count", findings.getCount(FindingKind.STALE_LOOKUP));
        ObjectNode checked = root.putObject("checked");
        for (CheckCount name : CheckCount.values()) {
            checked.put(name.name().toLowerCase(Locale.ROOT), results.getCount(name));
        }
    }

    private static void putExamples(ObjectNode node, Findings findings) {
        for (FindingKind kind : FindingKind.values()) {
            findings.getDescriptions(kind).forEach(node.putArray(kind.getFieldName())::add);
        }
    }

    private static void putTarget(ObjectNode node, TargetStatistics statistics) {
        Target target = statistics.target();
        node.put("rank", target.rank())
                .put("event", target.flashCrowd() ? "flash_crowd" : "sybil")
                .put("at_s", target.fromSeconds());
        putLookupSummary(node, statistics.lookups(), statistics.getFailedCount());
        node.put("stale_count", statistics.staleLookups().getCount());
        if (target.flashCrowd()) {
            ObjectNode neighbors = node.putObject("other_keys_on_replicas");
            OperationStatistics before = statistics.neighborsBefore();
            OperationStatistics during = statistics.neighborsDuring();
            putLookupSummary(neighbors.putObject("before"), before, before.getFailedCount());
            putLookupSummary(neighbors.putObject("during"), during, during.getFailedCount());
        }
    }

    private static void putLookupSummary(ObjectNode node, OperationStatistics lookups, long failedCount) {
        node.put("lookup_count", lookups.getCount())
                .put("failed_count", failedCount)
                .put("unconfirmed_count", lookups.getUnconfirmedCount());
        putLatency(node, lookups);
    }

    private static void putStep(ObjectNode node, Window step) {
        OperationStatistics lookups = step.statistics().getLookups();
        OperationStatistics publishes = step.statistics().getPublishes();
        node.put("start_s", step.startSecond())
                .put("length_s", step.lengthSeconds())
                .put("lookups_per_second", step.getRate(lookups.getCount()))
                .put(
                        "goodput_by_completion_per_second",
                        step.getRate(step.statistics().getCompletedLookupCount()))
                .put("failed_lookups_per_second", step.getRate(lookups.getFailedCount()))
                .put(
                        "failed_on_impaired_hosts_per_second",
                        step.getRate(step.statistics().getImpairedFailureCount()))
                .put(
                        "failed_on_other_hosts_per_second",
                        step.getRate(step.statistics().getOtherFailureCount()))
                .put("publishes_per_second", step.getRate(publishes.getCount()))
                .put("failed_publishes_per_second", step.getRate(publishes.getFailedCount()))
                .put("stores_per_second", step.getRate(step.statistics().getStoreCount()))
                .put("lookup_p50_ms", lookups.getLatencyMillis(50))
                .put("lookup_p99_ms", lookups.getLatencyMillis(99))
                .put("publish_p99_ms", publishes.getLatencyMillis(99));
        CostFigures.putTraffic(node, step);
    }
}
