package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import net.redwater.netdb.testbed.trace.LatencyBreakdown;
import net.redwater.netdb.testbed.trace.LatencyPart;

/** Shows the {@code latency_breakdown} fields of report.json, as summary lines and as a section of report.html. */
final class BreakdownFigure {
    private static final List<Band> BANDS =
            List.of(new Band("median", "median"), new Band("slowest_percent", "slowest 1%"));

    /** A summary line omits smaller parts. */
    private static final double MIN_LISTED_SHARE = 0.01;

    private static final int LABEL_WIDTH = 150;
    private static final int BAR_WIDTH = 290;
    private static final int PANEL_WIDTH = 375;
    private static final int ROW_HEIGHT = 22;

    /** {@code label} is the heading of the band at {@code fieldName}. */
    private record Band(String fieldName, String label) {}

    /** {@code node} has the bands of one set of operations. */
    private record Group(String label, JsonNode node) {}

    private BreakdownFigure() {}

    static List<TextSummary.Line> createLines(JsonNode root) {
        return BANDS.stream()
                .map(band -> new TextSummary.Line(
                        "  " + band.label(),
                        formatParts(root.path("latency_breakdown").path(band.fieldName()))))
                .toList();
    }

    static String renderHtml(JsonNode root) {
        List<Group> kinds = findKinds(root.path("latency_breakdown"));
        if (kinds.isEmpty()) {
            return "";
        }
        List<Group> groups = new ArrayList<>(kinds);
        if (root.path("segments").size() > 1) {
            root.path("segments")
                    .forEach(segment -> groups.add(new Group(
                            "lookups from " + segment.path("start_s").asInt() + " s",
                            segment.path("latency_breakdown"))));
            groups.removeIf(group -> group.node().path("count").asLong() == 0);
        }
        return "<h2>Where the time goes</h2>\n" + renderBars(groups) + renderTable(kinds, groups);
    }

    private static List<Group> findKinds(JsonNode breakdown) {
        List<Group> groups = new ArrayList<>(List.of(new Group("all lookups", breakdown)));
        for (LatencyBreakdown.Kind kind : LatencyBreakdown.Kind.values()) {
            groups.add(new Group(kind.getFieldName().replace('_', ' '), breakdown.path(kind.getFieldName())));
        }
        groups.removeIf(group -> group.node().path("count").asLong() == 0);
        return groups;
    }

    private static String formatParts(JsonNode band) {
        double meanMillis = band.path("mean_ms").asDouble();
        return formatMillis(meanMillis) + " ms"
                + LatencyPart.ALL.stream()
                        .filter(part -> getMillis(band, part) > MIN_LISTED_SHARE * meanMillis)
                        .sorted(Comparator.comparingDouble(part -> -getMillis(band, part)))
                        .map(part -> part.getFieldName() + " " + formatMillis(getMillis(band, part)))
                        .collect(Collectors.joining(", ", meanMillis > 0 ? ": " : "", ""));
    }

    /** All bars have the same length, because one segment's mean may be a hundred times another's. */
    private static String renderBars(List<Group> groups) {
        SvgCanvas canvas = new SvgCanvas();
        for (int row = 0; row < groups.size(); row++) {
            canvas.drawText(
                    0, (row + 1.6) * ROW_HEIGHT, "start", groups.get(row).label());
        }
        for (int column = 0; column < BANDS.size(); column++) {
            int left = LABEL_WIDTH + column * PANEL_WIDTH;
            canvas.drawHeading(left, 0.6 * ROW_HEIGHT, BANDS.get(column).label());
            for (int row = 0; row < groups.size(); row++) {
                drawBar(
                        canvas,
                        left,
                        (row + 1) * ROW_HEIGHT,
                        groups.get(row).node().path(BANDS.get(column).fieldName()));
            }
        }
        return canvas.toSvg(
                LABEL_WIDTH + BANDS.size() * PANEL_WIDTH, (groups.size() + 1) * ROW_HEIGHT, "Latency by cause");
    }

    private static void drawBar(SvgCanvas canvas, double left, double top, JsonNode band) {
        List<LatencyPart> parts = LatencyPart.ALL.stream()
                .filter(part -> getMillis(band, part) > 0)
                .toList();
        double totalMillis =
                parts.stream().mapToDouble(part -> getMillis(band, part)).sum();
        double x = left;
        for (LatencyPart part : parts) {
            double width = BAR_WIDTH * getMillis(band, part) / totalMillis;
            canvas.fillRectangle(x, top, width, ROW_HEIGHT - 5, getColor(part));
            x += width;
        }
        canvas.drawText(
                left + BAR_WIDTH + 6,
                top + 0.6 * ROW_HEIGHT,
                "start",
                formatMillis(band.path("mean_ms").asDouble()) + " ms");
    }

    /** The table is also the legend, so it has a row for each part that any of {@code drawnGroups} has. */
    private static String renderTable(List<Group> kinds, List<Group> drawnGroups) {
        StringBuilder html = new StringBuilder("<table>\n<tr><th>ms: median / slowest 1%</th>");
        kinds.forEach(
                kind -> html.append("<th scope=\"col\">").append(kind.label()).append("</th>"));
        html.append("</tr>\n");
        for (LatencyPart part : LatencyPart.ALL) {
            if (part != LatencyPart.UNEXPLAINED && drawnGroups.stream().noneMatch(group -> hasPart(group, part))) {
                continue;
            }
            html.append("<tr><th scope=\"row\"><span style=\"color: %s\">&#9632;</span> %s</th>"
                    .formatted(getColor(part), part.getFieldName()));
            for (Group kind : kinds) {
                html.append(BANDS.stream()
                        .map(band -> formatMillis(getMillis(kind.node().path(band.fieldName()), part)))
                        .collect(Collectors.joining(" / ", "<td>", "</td>")));
            }
            html.append("</tr>\n");
        }
        return html.append("</table>\n").toString();
    }

    private static boolean hasPart(Group group, LatencyPart part) {
        return BANDS.stream().anyMatch(band -> getMillis(group.node().path(band.fieldName()), part) != 0);
    }

    private static double getMillis(JsonNode band, LatencyPart part) {
        return band.path("parts_ms").required(part.getFieldName()).asDouble();
    }

    private static String formatMillis(double millis) {
        return String.format(Locale.ROOT, millis >= 100 ? "%,.0f" : "%.1f", millis);
    }

    /** Related causes share a hue. */
    private static String getColor(LatencyPart part) {
        return switch (part) {
            case ORIGIN_WAIT -> "#8c510a";
            case TUNNEL_WAIT -> "#d8b365";
            case LINK_DELAY -> "#9ecae1";
            case UPLINK_QUEUE -> "#01665e";
            case HOST_QUEUE -> "#54278f";
            case LATE_TIMERS -> "#9e7cc8";
            case COMPUTATION -> "#d4c5ea";
            case NETWORK_TRANSIT -> "#c51b7d";
            case CELL_REPAIR -> "#f28e2b";
            case QUORUM_WAIT -> "#3182bd";
            case FAN_OUT_TIMEOUT -> "#08306b";
            case RECORD_TRANSFER -> "#5ad1c5";
            case PROXY_BATCH -> "#a1d99b";
            case PROXY_ATTESTATION -> "#31a354";
            case FURTHER_ATTEMPTS_SILENCE -> "#d7301f";
            case FURTHER_ATTEMPTS_RESPONSE -> "#fc9272";
            case FURTHER_ATTEMPTS_REFUSAL -> "#7f0000";
            case VERSION_FSYNC -> "#ffe14d";
            case RECORD_FSYNC -> "#b8a000";
            case COUNTER_ANNOUNCEMENT -> "#f7b6d2";
            case FAILURE_PENALTY -> "#24292f";
            case UNEXPLAINED -> "#999999";
        };
    }
}
