package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--allow-missing-hosts",
            description = "Write the report even if the parts do not cover every router.")
    private boolean missingHostsAllowed;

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
        long checkedCount = merged.getCount(CheckCount.ROUTERS);
        if (checkedCount < plan.getRouters().size() && !missingHostsAllowed) {
            throw new IllegalArgumentException("the parts cover " + checkedCount + " routers, expected "
                    + plan.getRouters().size() + "; add the missing parts or --allow-missing-hosts");
        }
        return output.writeReport(Report.create(plan, merged, "sockets", "real"));
    }
}
