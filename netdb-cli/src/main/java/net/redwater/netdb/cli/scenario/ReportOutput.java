package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.report.Report;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Mixin of the commands that end with a report. */
final class ReportOutput {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Where to write report.json and report.html.")
    private Path outputDirectory;

    @Mixin
    private Output output;

    /** Called before a run, so that a bad path does not waste it. */
    Path createDirectory() throws IOException {
        return Files.createDirectories(outputDirectory);
    }

    void printProgress(String message) {
        output.printProgress(message);
    }

    void writeCounters(Map<String, Long> counters) throws IOException {
        new ObjectMapper()
                .writerWithDefaultPrettyPrinter()
                .writeValue(outputDirectory.resolve("counters.json").toFile(), counters);
    }

    /** Writes and prints {@code report}, and returns the exit code. */
    int writeReport(Report report) throws IOException {
        report.writeTo(outputDirectory);
        output.printResult(report.toJson(), report.formatSummary());
        return report.getViolationCount() == 0 ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
    }
}
