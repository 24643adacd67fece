package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.multihost.HostRun;
import net.redwater.netdb.testbed.report.ExcusedCounts;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Verdict;
import net.redwater.netdb.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check-host",
        description = "Check this host's history against the merged publishes. Exits 1 on any violation.")
final class ScenarioCheckHostCommand implements Callable<Integer> {
    @Mixin
    private MultiHostOptions options;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The data directory of run-host.")
    private Path dataDirectory;

    @Option(names = "--publishes", required = true, paramLabel = "FILE", description = "The output of merge-publishes.")
    private Path publishesFile;

    @Option(names = "--faults", paramLabel = "FILE", description = "The faults that were applied from outside (TOML).")
    private @Nullable Path faultsFile;

    @Option(
            names = "--clock-allowance",
            paramLabel = "DURATION",
            defaultValue = "100ms",
            description = "The largest difference between two hosts' clocks. Default: ${DEFAULT-VALUE}.")
    private Duration clockAllowance;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the partial report.")
    private Path outputFile;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = options.readScenario();
        PartialReport part = new HostRun(scenario, options.readSybilNonces(scenario), dataDirectory)
                .checkHistory(PublishHistory.read(publishesFile), faultsFile, clockAllowance);
        part.write(outputFile);
        long violationCount = part.findings().getViolationCount();
        Verdict verdict = new Verdict(part);
        ObjectNode document = JsonNodeFactory.instance.objectNode().put("violation_count", violationCount);
        verdict.writeTo(document);
        ExcusedCounts.of(part).writeTo(document);
        output.printResult(document, verdict.formatText() + "\nWrote a partial report to " + outputFile);
        return violationCount == 0 ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
    }
}
