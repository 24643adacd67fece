package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Renders report.html: one file without scripts or external resources. */
final class HtmlReport {
    private static final String HEAD = """
            <!DOCTYPE html>
            <html lang="en">
            <head>
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>netdb scenario report</title>
            <style>
            body { font: 15px/1.45 Helvetica, Arial, sans-serif; color: #24292f; background: #fff;
                   max-width: 900px; margin: 2em auto; padding: 0 1em }
            table { border-collapse: collapse; width: 100% }
            th, td { text-align: left; padding: .25em 1em .25em 0; border-bottom: 1px solid #e4e7eb }
            svg { max-width: 100%; height: auto }
            li { font: 13px/1.4 monospace; margin-bottom: .6em; overflow-wrap: anywhere }
            th[scope=row] { white-space: pre; vertical-align: top }
            .segments { overflow-x: auto; font-size: 13px }
            .segments th, .segments td { text-align: right; white-space: nowrap; padding-right: .6em }
            .verdict { font-size: 1.25em; font-weight: bold }
            .passed { color: #00734f } .degraded { color: #9a5b00 } .failed { color: #b3261e }
            </style>
            </head>
            <body>
            """;

    private static final String INTRODUCTION = """
            <h1>Scenario report: <span class="%1$s">%1$s</span></h1>
            <p class="verdict %1$s">%2$s</p>
            <p>%3$s</p>
            <p>%4$s</p>
            <table>
            """;

    private HtmlReport() {}

    static String render(String headline, Verdict verdict, JsonNode root, String chartSvg, Findings findings) {
        StringBuilder html = new StringBuilder(HEAD);
        html.append(INTRODUCTION.formatted(
                verdict.getLevelName(),
                Markup.escapeText(verdict.formatFailures()),
                Markup.escapeText(verdict.formatFindings()),
                Markup.escapeText(headline)));
        for (TextSummary.Line line : TextSummary.createLines(root)) {
            html.append("<tr><th scope=\"row\">%s</th><td>%s</td></tr>\n"
                    .formatted(Markup.escapeText(line.label()), Markup.escapeText(line.text())));
        }
        html.append("</table>\n");
        SegmentTable.createAll(root).forEach(table -> html.append(table.renderHtml()));
        html.append("<h2>Latency and load over time</h2>\n").append(chartSvg).append(BreakdownFigure.renderHtml(root));
        for (FindingKind kind : FindingKind.values()) {
            List<String> descriptions = findings.getDescriptions(kind);
            if (!descriptions.isEmpty()) {
                html.append("<h2>%s: first %s of %s</h2>\n<ol>\n"
                        .formatted(kind.getFieldName(), descriptions.size(), findings.getCount(kind)));
                descriptions.forEach(text -> html.append("<li>%s</li>\n".formatted(Markup.escapeText(text))));
                html.append("</ol>\n");
            }
        }
        return html.append("</body>\n</html>\n").toString();
    }
}
