package net.redwater.netdb.router.monitoring;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.router.ListedFloodfill.ReplyState;
import net.redwater.netdb.router.runtime.SystemClock;

/** The JSON that the console polls. It holds totals only: the page derives rates, so the router keeps no history. */
final class ConsoleState {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final int KEY_SPACE_BIN_BITS = 7;

    private ConsoleState() {}

    static String format(RouterSnapshot snapshot, OperationMetrics operations) {
        NodeStatus status = snapshot.getStatus();
        Map<ReplyState, Long> replyCounts = snapshot.table().countByReplyState();
        ObjectNode state = JSON.objectNode()
                .put("monotonic_ms", SystemClock.INSTANCE.getMonotonicMillis())
                .put("router_key", status.routerKey().toString())
                .put("role", OperationMetrics.formatLabel(status.role()))
                .put("role_reason", status.roleReason())
                .put("probation_remaining_ms", status.probationRemainingMillis())
                .put("reachability", OperationMetrics.formatLabel(status.reachability()))
                .put("clock_offset_ms", status.clockOffsetMillis())
                .put("floodfill_count", status.table().size())
                .put("answering_count", replyCounts.getOrDefault(ReplyState.ANSWERING, 0L))
                .put("silent_count", replyCounts.getOrDefault(ReplyState.SILENT, 0L))
                .put("bandwidth_bytes_per_second", snapshot.bandwidthBytesPerSecond())
                .put("candidate_count", status.candidatePositions().size())
                .put("relay_count", status.knownRelayCount())
                .put("tunnel_count", status.tunnelCount())
                .put("transit_tunnel_count", status.transitTunnelCount())
                .put("record_count", status.storedRecordCount());
        state.set("quota", QuotaJson.encodeQuota(status.connection().quota()));
        status.problems().stream().map(ProblemTexts::redactEndpoints).forEach(state.putArray("problems")::add);

        ObjectNode counters = state.putObject("counters").put("busy_results", operations.getBusyResultCount());
        snapshot.counters().forEach(counter -> counters.put(counter.name(), counter.value()));

        ArrayNode buckets = state.putArray("latency_buckets");
        operations
                .getLatencyBuckets()
                .forEach(bucket -> buckets.addObject()
                        .put(
                                "max_seconds",
                                Double.isFinite(bucket.getUpperBound()) ? Double.valueOf(bucket.getUpperBound()) : null)
                        .put("count", bucket.getCount()));

        return state.set("key_space", describeKeySpace(snapshot.table())).toString();
    }

    private static ObjectNode describeKeySpace(TableSnapshot table) {
        NodeStatus status = table.status();
        List<Long> floodfillPositions = status.table().getFloodfills().stream()
                .map(Floodfill::getPosition)
                .toList();
        Map<Boolean, List<Long>> bySeniority =
                floodfillPositions.stream().collect(Collectors.partitioningBy(status.table()::isSenior));
        ObjectNode keySpace =
                JSON.objectNode().put("own_bin", getBinIndex(status.routerKey().getPosition()));
        keySpace.set("senior", countPerBin(bySeniority.getOrDefault(true, List.of())));
        keySpace.set("established", countPerBin(bySeniority.getOrDefault(false, List.of())));
        keySpace.set("candidate", countPerBin(status.candidatePositions()));
        ArrayNode clusters = keySpace.putArray("clusters");
        for (KeySpaceClusters.Cluster cluster : table.findClusters()) {
            clusters.addObject()
                    .put("bin", getBinIndex(cluster.position()))
                    .put("position", HexFormat.of().toHexDigits(cluster.position()))
                    .put("prefix_bits", cluster.prefixBits())
                    .put("member_count", cluster.memberCount())
                    .put("candidate_count", cluster.candidateCount());
        }
        return keySpace;
    }

    private static ArrayNode countPerBin(List<Long> positions) {
        int[] counts = new int[1 << KEY_SPACE_BIN_BITS];
        positions.forEach(position -> counts[getBinIndex(position)]++);
        ArrayNode array = JSON.arrayNode();
        Arrays.stream(counts).forEach(array::add);
        return array;
    }

    private static int getBinIndex(long position) {
        return (int) (position >>> (Long.SIZE - KEY_SPACE_BIN_BITS));
    }
}
