package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.socket.LoopbackRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "run", description = "Run a scenario on loopback sockets and real disks. Exits 1 on any violation.")
final class ScenarioRunCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions scenarioOptions;

    @Mixin
    private ThreadCountOption threads;

    @Mixin
    private ReportOutput output;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = scenarioOptions.readScenario();
        Path outputDirectory = output.createDirectory();
        LoopbackRun.Result result =
                LoopbackRun.runScenario(scenario, threads.getThreadCount(), outputDirectory, output::printProgress);
        output.writeCounters(result.run().counters());
        return output.writeReport(result.createReport());
    }
}
