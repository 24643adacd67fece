package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.testbed.plan.Plan;

/** The final results of a run. */
public final class Report {
    private static final int SUMMARY_EXAMPLES_PER_KIND = 2;

    private final RunSummary run;
    private final PartialReport results;
    private final Verdict verdict;
    private final JsonNode json;

    Report(RunSummary run, PartialReport results) {
        this.run = run;
        this.results = results;
        verdict = new Verdict(results);
        json = JsonReport.build(run, results);
    }

    /**
     * Creates the report of a run from the merged results of all its hosts.
     *
     * @param mode "sockets" or "simulator"
     * @param crypto "real" or "stand-in"
     */
    public static Report create(Plan plan, PartialReport results, String mode, String crypto) {
        return new Report(RunSummary.create(plan, mode, crypto), results);
    }

    public long getViolationCount() {
        return results.findings().getViolationCount();
    }

    public PartialReport getResults() {
        return results;
    }

    /** Returns the content of report.json. */
    public JsonNode toJson() {
        return json.deepCopy();
    }

    /** Returns the main figures and the first violations, as lines for a terminal without a final line break. */
    public String formatSummary() {
        List<String> lines = new ArrayList<>(List.of(verdict.formatText(), run.formatHeadline()));
        TextSummary.createLines(json).forEach(line -> lines.add("%-21s %s".formatted(line.label(), line.text())));
        SegmentTable.createAll(json).forEach(table -> lines.add(table.formatText()));
        for (FindingKind kind : FindingKind.values()) {
            if (kind.isViolation()) {
                results.findings().getDescriptions(kind).stream()
                        .limit(SUMMARY_EXAMPLES_PER_KIND)
                        .forEach(description -> lines.add("  " + kind.getFieldName() + ": " + description));
            }
        }
        return String.join("\n", lines);
    }

    /** Writes report.json, report.html and timeline.svg, creating {@code outputDirectory} if necessary. */
    public void writeTo(Path outputDirectory) throws IOException {
        String chartSvg = TimelineChart.render(json, run.formatHeadline());
        Files.createDirectories(outputDirectory);
        Files.writeString(outputDirectory.resolve("report.json"), json.toPrettyString() + "\n");
        Files.writeString(outputDirectory.resolve("timeline.svg"), chartSvg);
        Files.writeString(
                outputDirectory.resolve("report.html"),
                HtmlReport.render(run.formatHeadline(), verdict, json, chartSvg, results.findings()));
    }
}
