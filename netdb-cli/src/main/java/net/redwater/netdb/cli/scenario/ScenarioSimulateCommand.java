package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.simulator.ProcessorModel;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Run a scenario in virtual time: one seed, one result. Exits 1 on any violation.")
final class ScenarioSimulateCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions scenarioOptions;

    @Mixin
    private ThreadCountOption threads;

    @Mixin
    private AssertionsOption assertions;

    @Option(names = "--real-crypto", description = "Use the production cryptography instead of the fast stand-in.")
    private boolean realCrypto;

    @Option(
            names = "--host-count",
            paramLabel = "COUNT",
            description = "Divide the routers among this many one-core hosts. Overrides processor.hosts.")
    private int hostCount;

    @Option(
            names = "--datagram-cost-us",
            paramLabel = "MICROSECONDS",
            description = "Processor time of each datagram sent or received. Overrides processor.datagram_us.")
    private int datagramMicros;

    @Mixin
    private ReportOutput output;

    @Override
    public Integer call() throws IOException {
        assertions.enableAssertions();
        Scenario scenario = scenarioOptions.readScenario();
        SimulationOptions options = new SimulationOptions(
                threads.getThreadCount(), realCrypto, new ProcessorModel(hostCount, datagramMicros));
        output.createDirectory();
        ScenarioSimulation.Result result =
                ScenarioSimulation.run(scenario, options, NodeCustomizer.NONE, output::printProgress);
        output.writeCounters(result.run().counters());
        return output.writeReport(result.report());
    }
}
