package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A table of the segments of report.json. The first of its {@code rows} has the headers. */
record SegmentTable(String title, List<List<String>> rows) {
    /** {@code countPointer} names the count without which the value is a percentile of nothing, or is empty. */
    private record Column(String header, String pointer, String countPointer) {
        Column(String header, String pointer) {
            this(header, pointer, "");
        }

        String formatCell(JsonNode segment) {
            JsonNode value = segment.at(pointer);
            boolean isUndefined = value.isMissingNode()
                    || (!countPointer.isEmpty()
                            && segment.requiredAt(countPointer).asDouble() == 0);
            return isUndefined ? "-" : TextSummary.formatNumber(value);
        }
    }

    private static final String ECHOES = "/measured_baseline_latency_ms";

    private static final List<Column> OPERATION_COLUMNS = List.of(
            new Column("from s", "/start_s"),
            new Column("offered/s", "/offered_per_second"),
            new Column("ok/s", "/goodput_per_second"),
            new Column("goodput/s", "/goodput_by_completion_per_second"),
            new Column("p50 ms", "/success_p50_ms", "/goodput_per_second"),
            new Column("p99 ms", "/success_p99_ms", "/goodput_per_second"),
            new Column("BUSY", "/lookups_by_status/BUSY"),
            new Column("BUSY p99", "/busy_p99_ms", "/lookups_by_status/BUSY"),
            new Column("UNAVAIL.", "/lookups_by_status/UNAVAILABLE"),
            new Column("dgrams/ok", "/datagrams_per_success"),
            new Column("saved/s", "/saved_publishes_per_second"),
            new Column("lapses", "/lapsed_count"),
            new Column("member./s", "/membership_queries_per_second"));

    private static final List<Column> MACHINE_COLUMNS = List.of(
            new Column("from s", "/start_s"),
            new Column("echo p50", ECHOES + "/p50", ECHOES + "/echo_count"),
            new Column("echo p99", ECHOES + "/p99", ECHOES + "/echo_count"),
            new Column("lost", ECHOES + "/lost_count"),
            new Column("comput. %", "/hosts/computing_percent/median"),
            new Column("kernel %", "/hosts/kernel_percent/median"),
            new Column("disk %", "/hosts/disk_percent/median"),
            new Column("stolen %", "/hosts/stolen_percent/median"),
            new Column("worst", "/hosts/stolen_percent/worst"),
            new Column("idle %", "/hosts/idle_percent/median"),
            new Column("worst", "/hosts/idle_percent/worst"),
            new Column("lag ms", "/hosts/mean_timer_lag_ms/median"),
            new Column("worst", "/hosts/mean_timer_lag_ms/worst"));

    /** Returns no table for a run with a single segment, whose figures are those of the summary. */
    static List<SegmentTable> createAll(JsonNode root) {
        List<SegmentTable> tables = new ArrayList<>();
        if (root.path("segments").size() > 1) {
            tables.add(createTable("Operations by segment", OPERATION_COLUMNS, root));
            if (!root.at(ECHOES).isMissingNode()) {
                tables.add(createTable("Echoes and the median host by segment", MACHINE_COLUMNS, root));
            }
        }
        return tables;
    }

    /** Returns the title and the rows, in aligned columns. */
    String formatText() {
        return rows.stream()
                .map(cells -> cells.stream().map("%9s"::formatted).collect(Collectors.joining(" ")))
                .collect(Collectors.joining("\n", title + "\n", ""));
    }

    String renderHtml() {
        StringBuilder html = new StringBuilder("<h2>" + Markup.escapeText(title) + "</h2>\n");
        html.append("<div class=\"segments\"><table>\n");
        for (int index = 0; index < rows.size(); index++) {
            String cellFormat = index == 0 ? "<th scope=\"col\">%s</th>" : "<td>%s</td>";
            html.append(rows.get(index).stream()
                    .map(cell -> cellFormat.formatted(Markup.escapeText(cell)))
                    .collect(Collectors.joining("", "<tr>", "</tr>\n")));
        }
        return html.append("</table></div>\n").toString();
    }

    private static SegmentTable createTable(String title, List<Column> columns, JsonNode root) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(columns.stream().map(Column::header).toList());
        root.path("segments")
                .forEach(segment -> rows.add(columns.stream()
                        .map(column -> column.formatCell(segment))
                        .toList()));
        return new SegmentTable(title, rows);
    }
}
