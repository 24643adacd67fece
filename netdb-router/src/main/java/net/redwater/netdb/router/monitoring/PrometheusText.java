package net.redwater.netdb.router.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import net.redwater.netdb.core.membership.state.ProtocolStatus;
import net.redwater.netdb.core.node.ConnectionStatus;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.quota.QuotaStatus;
import net.redwater.netdb.router.ListedFloodfill.ReplyState;

/** Formats a router's state in the Prometheus text format. */
final class PrometheusText {
    private static final String PREFIX = "netdb_";
    private static final double MILLIS_PER_SECOND = 1000;

    private PrometheusText() {}

    static String format(RouterSnapshot snapshot, OperationMetrics operations) {
        List<MetricSnapshot> metrics = new ArrayList<>(operations.collectMetrics());
        metrics.addAll(createGauges(snapshot.getStatus()));
        metrics.addAll(createConnectionGauges(snapshot.getStatus().connection()));
        metrics.addAll(createTableGauges(snapshot.table()));
        metrics.add(createGauge("bandwidth_limit_bytes_per_second", "The limit of the sending rate.", (double)
                snapshot.bandwidthBytesPerSecond()));
        metrics.add(createGauge(
                "services",
                "Services that this router republishes, or has published in the last 30 s.",
                snapshot.services().count()));
        metrics.add(createGauge(
                "services_max",
                "The limit of netdb_services.",
                snapshot.services().maxCount()));
        snapshot.counters().forEach(counter -> metrics.add(createCounter(counter)));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toString(StandardCharsets.UTF_8);
    }

    private static List<MetricSnapshot> createConnectionGauges(ConnectionStatus connection) {
        QuotaStatus quota = Objects.requireNonNullElse(connection.quota(), new QuotaStatus(0, 0, 0, 0));
        return List.of(
                createGauge(
                        "bridges",
                        "Floodfills that forward the queries of this router, which lacks IPv4.",
                        connection.bridgeCount()),
                createGauge("quota_limit_bytes", "The monthly traffic quota, or 0 without one.", (double)
                        quota.limitBytes()),
                createGauge(
                        "quota_used_bytes", "The traffic of the quota's current period.", (double) quota.usedBytes()),
                createGauge(
                        "quota_suspended",
                        "1 while the quota keeps this router from serving others.",
                        quota.isSuspended() ? 1 : 0));
    }

    private static List<MetricSnapshot> createGauges(NodeStatus status) {
        Runtime runtime = Runtime.getRuntime();
        return List.of(
                createLabeledGauge(
                        "role",
                        "1 for the router's current role.",
                        "role",
                        List.of(NodeStatus.Role.values()),
                        role -> role == status.role() ? 1 : 0),
                createGauge(
                        "healthy",
                        "1 if lookups work and, on a floodfill, it has caught up.",
                        status.isHealthy() ? 1 : 0),
                createGauge(
                        "probation_remaining_seconds",
                        "Time until this candidate is established.",
                        status.probationRemainingMillis() / MILLIS_PER_SECOND),
                createGauge(
                        "clock_offset_seconds",
                        "The local clock minus the median of the peers' clocks.",
                        status.clockOffsetMillis() / MILLIS_PER_SECOND),
                createGauge(
                        "document_version",
                        "The version of the network document, or 0.",
                        status.document().version()),
                createGauge(
                        "known_floodfills",
                        "Established floodfills in the local table.",
                        status.table().size()),
                createGauge(
                        "known_candidates",
                        "Known floodfills on probation.",
                        status.candidatePositions().size()),
                createGauge("known_relays", "Relays available for building tunnels.", status.knownRelayCount()),
                createGauge("tunnels", "Ready tunnels of this router's clients and services.", status.tunnelCount()),
                createGauge(
                        "transit_tunnels", "Tunnels that this router relays for others.", status.transitTunnelCount()),
                createGauge("records", "Records that this router holds as a floodfill.", status.storedRecordCount()),
                createGauge("heap_used_bytes", "Java heap in use, garbage included.", (double)
                        (runtime.totalMemory() - runtime.freeMemory())),
                createGauge("heap_max_bytes", "The limit of the Java heap.", (double) runtime.maxMemory()));
    }

    private static List<MetricSnapshot> createTableGauges(TableSnapshot table) {
        Map<ReplyState, Long> replyCounts = table.countByReplyState();
        Map<Integer, Long> versionCounts = table.countByMaxVersion();
        ProtocolStatus protocol = table.status().protocol();
        return List.of(
                createLabeledGauge(
                        "floodfills_by_reply_state",
                        "Floodfills by the result of this router's queries of the last 10 minutes.",
                        "state",
                        List.of(ReplyState.values()),
                        state -> replyCounts.getOrDefault(state, 0L)),
                createLabeledGauge(
                        "floodfills_by_version",
                        "Floodfills by the highest protocol version that they speak.",
                        "version",
                        versionCounts.keySet(),
                        version -> versionCounts.getOrDefault(version, 0L)),
                createGauge(
                        "active_protocol_version",
                        "The protocol version that the network uses.",
                        protocol.activeVersion()),
                createGauge(
                        "later_release_floodfills",
                        "Floodfills that speak a higher protocol version than this release.",
                        (double) versionCounts.entrySet().stream()
                                .filter(entry -> entry.getKey()
                                        > protocol.supportedVersions().max())
                                .mapToLong(Map.Entry::getValue)
                                .sum()),
                createGauge(
                        "largest_key_space_cluster",
                        "Floodfills and candidates in the largest group that is closer together than chance explains, or 0.",
                        table.findClusters().stream()
                                .mapToInt(KeySpaceClusters.Cluster::memberCount)
                                .reduce(0, Math::max)),
                createGauge("largest_address_prefix", "The most floodfills in one IPv4 /16 or IPv6 /32.", (double)
                        table.countLargestPrefix()));
    }

    private static <T> MetricSnapshot createLabeledGauge(
            String name, String help, String labelName, Collection<T> labelValues, ToLongFunction<T> valueFunction) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        for (T labelValue : labelValues) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(labelName, labelValue.toString().toLowerCase(Locale.ROOT)))
                    .value((double) valueFunction.applyAsLong(labelValue))
                    .build());
        }
        return gauge.build();
    }

    private static MetricSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static MetricSnapshot createCounter(RouterSnapshot.CounterValue counter) {
        return CounterSnapshot.builder()
                .name(PREFIX + counter.name())
                .help(counter.help())
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value((double) counter.value())
                        .build())
                .build();
    }
}
