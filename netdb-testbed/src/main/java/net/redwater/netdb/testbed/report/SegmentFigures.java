package net.redwater.netdb.testbed.report;

import static net.redwater.netdb.testbed.report.CostFigures.divide;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.history.WorkCounter;

/** The fields of report.json that relate work to successful operations, for the whole run and for each segment. */
final class SegmentFigures {
    private SegmentFigures() {}

    /** Adds {@code segments} to {@code root}, and the totals to its {@code cost}, {@code lookups} and {@code publishes}. */
    static void putAll(ObjectNode root, RunSummary run, PartialReport results) {
        Measurement measurement = results.measurement();
        SegmentStatistics total = results.sumSegments();
        ArrayNode nodes = root.putArray("segments");
        for (int index = 0; index < results.segments().size(); index++) {
            SegmentStatistics segment = results.segments().get(index);
            ObjectNode node = nodes.addObject()
                    .put("start_s", measurement.segmentStartSeconds().get(index));
            int seconds = measurement.getSegmentSeconds(index);
            putOperations(node.put("length_s", seconds), segment, seconds);
            putWork(node, segment, seconds, run.routerCount());
            node.put("datagrams_per_added_success", computeMarginalDatagrams(results, index));
            segment.getBreakdown().writeTo(node);
        }
        total.getBreakdown().writeTo(root);
        ObjectNode cost = root.withObjectProperty("cost");
        putWork(cost, total, measurement.durationSeconds(), run.routerCount());
        long storeDatagramCount = Stream.of(RequestType.STORE, RequestType.FLOOD)
                .flatMap(type -> WorkCounter.getExchangeCounters(type).stream())
                .mapToLong(total::getWorkCount)
                .sum();
        cost.put(
                "store_datagrams_per_publish",
                divide(
                        storeDatagramCount,
                        results.timeline().getTotal().statistics().getPublishCount()));
        root.withObjectProperty("lookups")
                .put("success_p50_ms", total.getSuccessLatency().getPercentileMillis(50))
                .put("success_p99_ms", total.getSuccessLatency().getPercentileMillis(99));
        root.withObjectProperty("publishes").put("lapsed_count", total.getLapseCount());
    }

    private static void putOperations(ObjectNode node, SegmentStatistics segment, int seconds) {
        node.put("offered_per_second", divide(segment.getLookupCount(), seconds))
                .put("goodput_per_second", divide(segment.getAnsweredLookupCount(), seconds))
                .put("goodput_by_completion_per_second", divide(segment.getCompletedLookupCount(), seconds))
                .put("success_p50_ms", segment.getSuccessLatency().getPercentileMillis(50))
                .put("success_p99_ms", segment.getSuccessLatency().getPercentileMillis(99))
                .put("busy_p99_ms", segment.getBusyLatency().getPercentileMillis(99))
                .put("saved_publishes_per_second", divide(segment.getPublishCount(Status.SAVED), seconds))
                .put("lapsed_count", segment.getLapseCount());
        ObjectNode lookups = node.putObject("lookups_by_status");
        JsonReport.LOOKUP_STATUSES.forEach(status -> lookups.put(status.name(), segment.getLookupCount(status)));
        ObjectNode publishes = node.putObject("publishes_by_status");
        JsonReport.PUBLISH_STATUSES.forEach(status -> publishes.put(status.name(), segment.getPublishCount(status)));
    }

    private static void putWork(ObjectNode node, SegmentStatistics segment, long seconds, int routerCount) {
        long successCount = segment.getSuccessCount();
        node.put("datagrams_per_success", divide(segment.getDatagramCount(), successCount))
                .put("datagrams_per_router_second", divide(segment.getDatagramCount(), seconds * routerCount))
                .put(
                        "datagrams_per_successful_lookup",
                        divide(segment.getDatagramCount(), segment.getAnsweredLookupCount()))
                .put(
                        "membership_queries_per_second",
                        divide(segment.getWorkCount(WorkCounter.QUERIES.apply(RequestType.MEMBERSHIP)), seconds));
        ObjectNode perSuccess = node.putObject("per_success");
        for (WorkCounter counter : WorkCounter.ALL) {
            perSuccess
                    .withObjectProperty(counter.group())
                    .put(counter.name(), divide(segment.getWorkCount(counter), successCount));
        }
    }

    /** Subtracts the rates of the first segment, which removes upkeep. Returns 0 unless successes have become more frequent. */
    private static double computeMarginalDatagrams(PartialReport results, int index) {
        SegmentStatistics first = results.segments().get(0);
        SegmentStatistics segment = results.segments().get(index);
        long firstSeconds = results.measurement().getSegmentSeconds(0);
        long seconds = results.measurement().getSegmentSeconds(index);
        return divide(
                segment.getDatagramCount() * firstSeconds - first.getDatagramCount() * seconds,
                Math.max(0, segment.getSuccessCount() * firstSeconds - first.getSuccessCount() * seconds));
    }
}
