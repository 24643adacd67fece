package net.redwater.netdb.testbed.trace;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Where the time of a set of operations has gone, for each kind of operation. */
public final class LatencyBreakdown {
    /** The kinds of operation. Each lookup is of one of the first three. */
    public enum Kind {
        HOT_KEYS,
        OTHER_KEYS,
        MISSING_KEYS,
        PUBLISHES;

        public String getFieldName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<Kind, BreakdownHistogram> histograms = new EnumMap<>(Kind.class);

    public BreakdownHistogram getHistogram(Kind kind) {
        return histograms.computeIfAbsent(kind, unused -> new BreakdownHistogram());
    }

    public void addAll(LatencyBreakdown other) {
        other.histograms.forEach((kind, histogram) -> getHistogram(kind).addAll(histogram));
    }

    /** Writes {@code latency_breakdown} to {@code parent}: the bands of all lookups, and below them those of each kind. */
    public void writeTo(ObjectNode parent) {
        BreakdownHistogram lookups = new BreakdownHistogram();
        List.of(Kind.HOT_KEYS, Kind.OTHER_KEYS, Kind.MISSING_KEYS).forEach(kind -> lookups.addAll(getHistogram(kind)));
        ObjectNode node = parent.putObject("latency_breakdown");
        putBands(node, lookups);
        for (Kind kind : Kind.values()) {
            putBands(node.putObject(kind.getFieldName()), getHistogram(kind));
        }
    }

    private static void putBands(ObjectNode node, BreakdownHistogram histogram) {
        node.put("count", histogram.getCount());
        putBand(node.putObject("median"), histogram.computeMeanMicros(45, 55));
        putBand(node.putObject("slowest_percent"), histogram.computeMeanMicros(99, 100));
    }

    private static void putBand(ObjectNode node, Map<LatencyPart, Long> partsMicros) {
        long meanMicros =
                partsMicros.values().stream().mapToLong(Long::longValue).sum();
        ObjectNode parts = node.put("mean_ms", meanMicros / 1000.0).putObject("parts_ms");
        partsMicros.forEach((part, micros) -> parts.put(part.getFieldName(), micros / 1000.0));
    }
}
