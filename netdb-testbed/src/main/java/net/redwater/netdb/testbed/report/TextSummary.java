package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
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

    private static final double MIN_LISTED_COUNT = 0.01;

    record Line(String label, String text) {}

    private TextSummary() {}

    static List<Line> createLines(JsonNode root) {
        List<Line> lines = new ArrayList<>();
        lines.add(new Line(
                "Non-default settings",
                root.at("/run/non_default_settings")
                        .propertyStream()
                        .map(field -> field.getKey() + " "
                                + field.getValue().path("value").asText())
                        .collect(Collectors.joining(", "))));
        lines.add(createLine("Lookups", root.path("lookups"), OPERATIONS));
        if (root.at("/lookups/failed_count").asLong() > 0) {
            lines.add(
                    createLine(
                            "  failed by origin",
                            root.path("lookups"),
                            "{/failed_on_impaired_hosts} on impaired hosts, {/failed_on_other_hosts} on others until {/failures_on_other_hosts_until_s} s"));
        }
        lines.add(createLine("Lookup latency", root.path("lookups"), LATENCY));

        lines.add(
                createLine("  of successes", root.path("lookups"), "p50 {/success_p50_ms}, p99 {/success_p99_ms} ms"));
        lines.addAll(BreakdownFigure.createLines(root));
        lines.add(createLine("Latency floor", root.path("baseline_latency_ms"), "p50 {/p50}, p99 {/p99} ms"));
        if (root.has("measured_baseline_latency_ms")) {
            lines.add(
                    createLine(
                            "  measured by echoes",
                            root.path("measured_baseline_latency_ms"),
                            "p50 {/p50}, p99 {/p99} ms; above the link delays: mean {/excess/mean}, p99 {/excess/p99} ms; {/lost_count} of {/echo_count} lost"));
        }
        lines.add(createLine(
                "Worst 10 s",
                root.at("/lookups/worst_window"),
                "p99 {/latency_ms/p99} ms, {/failed_count} failed, from {/start_s} s"));
        lines.add(createLine("Publishes", root.path("publishes"), OPERATIONS + ", {/lapsed_count} lapses"));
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
        lines.add(
                createLine(
                        "Work per success",
                        root.path("cost"),
                        "{/datagrams_per_success} datagrams, {/per_success/crypto/key_agreement} key agreements, {/per_success/crypto/key_generation} key generations"));
        lines.add(new Line("  by datagram type", formatShares(root.at("/cost/per_success/datagrams"))));
        lines.add(new Line("  queries by request", formatShares(root.at("/cost/per_success/queries"))));
        lines.add(
                createLine(
                        "Datagrams",
                        root.path("cost"),
                        "{/datagrams_per_router_second}/s per router, {/store_datagrams_per_publish} per publish outside tunnels"));
        lines.add(createLine("Busiest floodfill", root.path("cost"), "{/busiest_floodfill_kbytes_per_second} KB/s"));
        lines.add(
                createLine(
                        "Store traffic",
                        root.path("stores"),
                        "{/flood_bytes_per_store} bytes flooded per store, worst 10 s at {/worst_window_over_usual}x the usual rate"));
        if (root.path("hosts").has("setup_s")) {
            lines.addAll(createHostLines(root.path("hosts")));
        }
        lines.add(createLine(
                "Outside precondition",
                root.path("outside_precondition"),
                "{/lookup_count} lookups, {/failed_count} failed, {/stale_count} stale"));
        if (root.at("/checked/refusals_below_goodput_floor").asLong() > 0) {
            lines.add(createLine(
                    "Below goodput floor",
                    root.path("checked"),
                    "{/refusals_below_goodput_floor} BUSY results that overload does not excuse"));
        }
        lines.add(new Line(
                "Violations",
                root.path("violations")
                        .propertyStream()
                        .map(field -> field.getKey() + ": " + formatNumber(field.getValue()))
                        .collect(Collectors.joining(", "))));
        return lines;
    }

    private static List<Line> createHostLines(JsonNode hosts) {
        boolean isSingleHost = hosts.path("count").asInt() == 1;
        List<Line> lines = new ArrayList<>(
                List.of(
                        createLine(
                                "Hosts",
                                hosts,
                                isSingleHost
                                        ? "1; setup finished at {/setup_s/all} s"
                                        : "{/count}; setup finished on half at {/setup_s/half} s, on 90% at {/setup_s/p90} s, on all at {/setup_s/all} s (host {/setup_s/last_host})")));
        for (HostFigure figure : HostFigure.values()) {
            if (hosts.has(figure.getFieldName())) {
                lines.add(createLine(
                        "  " + figure.getLabel(),
                        hosts.path(figure.getFieldName()),
                        isSingleHost
                                ? "{/median}"
                                : "median {/median}, p90 {/p90}, worst {/worst} (host {/worst_host})"));
            }
        }
        return lines;
    }

    /** Lists the fields of {@code counts} that reach {@link #MIN_LISTED_COUNT}, the largest first. */
    private static String formatShares(JsonNode counts) {
        return counts.propertyStream()
                .filter(field -> field.getValue().asDouble() >= MIN_LISTED_COUNT)
                .sorted(Comparator.comparingDouble(field -> -field.getValue().asDouble()))
                .map(field -> field.getKey() + " " + formatNumber(field.getValue()))
                .collect(Collectors.joining(", "));
    }

    private static Line createLine(String label, JsonNode node, String template) {
        return new Line(
                label,
                PLACEHOLDER.matcher(template).replaceAll(match -> formatNumber(node.requiredAt(match.group(1)))));
    }

    static String formatNumber(JsonNode number) {
        if (number.isNull()) {
            return "-";
        }
        double value = number.asDouble();
        int decimalCount = number.isIntegralNumber() || value >= 100 ? 0 : value >= 10 ? 1 : 2;
        return String.format(Locale.ROOT, "%,." + decimalCount + "f", value);
    }
}
