package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge-reports", description = "Merge the partial reports of all hosts. Exits 1 on any violation.")
final class ScenarioMergeReportsCommand implements Callable<Integer> {
    @Mixin
    private MultiHostOptions options;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PART",
            description = "The output of check-host on each host.")
    private List<Path> inputFiles;

    @Mixin
    private ReportOutput output;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = options.readScenario();
        PartialReport merged = PartialReport.read(inputFiles.get(0));
        for (Path file : inputFiles.subList(1, inputFiles.size())) {
            merged.addAll(PartialReport.read(file));
        }
        output.printProgress("merged the partial reports of " + merged.hosts().size() + " hosts");
        Plan plan = Plan.createWithoutEndpoints(scenario, options.readSybilNonces(scenario));
        return output.writeReport(Report.create(plan, merged, "sockets", "real"));
    }
}
