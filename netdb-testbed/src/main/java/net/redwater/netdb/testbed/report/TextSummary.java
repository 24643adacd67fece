package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The main figures of report.json as labelled lines, for the terminal and for report.html. */
final class TextSummary {
    /** A JSON pointer in braces. */
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^}]+)}");

    private static final String OPERATIONS =
            "{/count} ({/per_second}/s), {/failed_count} failed, {/unconfirmed_count} unconfirmed";
    private static final String LATENCY =
            "p50 {/latency_ms/p50}, p99 {/latency_ms/p99}, p99.9 {/latency_ms/p999}, max {/latency_ms/max} ms";

    record Line(String label, String text) {}

    private TextSummary() {}

    static List<Line> createLines(JsonNode root) {
        List<Line> lines = new ArrayList<>();
        lines.add(createLine("Lookups", root.path("lookups"), OPERATIONS));
        lines.add(createLine("Lookup latency", root.path("lookups"), LATENCY));
        lines.add(createLine("Latency floor", root.path("baseline_latency_ms"), "p50 {/p50}, p99 {/p99} ms"));
        lines.add(createLine(
                "Worst 10 s",
                root.at("/lookups/worst_window"),
                "p99 {/latency_ms/p99} ms, {/failed_count} failed, from {/start_s} s"));
        lines.add(createLine("Publishes", root.path("publishes"), OPERATIONS));
        lines.add(createLine("Publish latency", root.path("publishes"), LATENCY));
        for (JsonNode target : root.path("targets")) {
            lines.add(createLine(
                    "Target rank " + target.path("rank").asInt(),
                    target,
                    "{/lookup_count} lookups, {/failed_count} failed, {/stale_count} stale, p99 {/latency_ms/p99} ms"));
        }
        String cpu = root.at("/cost/cpu_us_per_lookup").asDouble() > 0 ? ", {/cpu_us_per_lookup} us of CPU" : "";
        lines.add(createLine(
                "Cost per lookup",
                root.path("cost"),
                "{/bytes_per_lookup} bytes, {/datagrams_per_lookup} datagrams" + cpu));
        lines.add(createLine("Busiest floodfill", root.path("cost"), "{/busiest_floodfill_kbytes_per_second} KB/s"));
        lines.add(
                createLine(
                        "Store traffic",
                        root.path("stores"),
                        "{/flood_bytes_per_store} bytes flooded per store, worst 10 s at {/worst_window_over_usual}x the usual rate"));
        lines.add(createLine(
                "Outside precondition",
                root.path("outside_precondition"),
                "{/lookup_count} lookups, {/failed_count} failed, {/stale_count} stale"));
        lines.add(new Line(
                "Violations",
                root.path("violations")
                        .propertyStream()
                        .map(field -> field.getKey() + ": " + formatNumber(field.getValue()))
                        .collect(Collectors.joining(", "))));
        return lines;
    }

    private static Line createLine(String label, JsonNode node, String template) {
        return new Line(
                label,
                PLACEHOLDER.matcher(template).replaceAll(match -> formatNumber(node.requiredAt(match.group(1)))));
    }

    private static String formatNumber(JsonNode number) {
        double value = number.asDouble();
        int decimalCount = number.isIntegralNumber() || value >= 100 ? 0 : value >= 10 ? 1 : 2;
        return String.format(Locale.ROOT, "%,." + decimalCount + "f", value);
    }
}
