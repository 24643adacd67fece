package net.redwater.netdb.testbed.socket;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.driver.ScenarioDriver;
import net.redwater.netdb.testbed.report.HostProfile;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.telemetry.HostTelemetry;

/** Runs all routers of a scenario in this process. */
public final class LoopbackRun {
    /** What a run has recorded about its routers and its machine. */
    public record Result(RunResult run, HostTelemetry telemetry) {
        public Report createReport() {
            PartialReport part = run.checkHistory();
            HostProfile.addToReport(part, 0, run.plan(), run.history(), telemetry);
            return Report.create(run.plan(), part, "sockets", "real");
        }
    }

    private LoopbackRun() {}

    /**
     * Runs {@code scenario} in real time.
     *
     * @param parentDirectory holds the databases during the run. The system's temporary directory would not do: it may be
     *     in memory, where an fsync costs nothing
     */
    public static Result runScenario(
            Scenario scenario, int eventLoopCount, Path parentDirectory, Consumer<String> progress) throws IOException {
        Path dataDirectory = Files.createTempDirectory(parentDirectory, "data-");
        try (SocketHost host =
                new SocketHost(scenario, List.of(), HostLayout.LOOPBACK, eventLoopCount, dataDirectory)) {
            RunResult run = new ScenarioDriver(host.getPlan(), host, NodeCustomizer.NONE, progress).run();
            return new Result(run, host.drainTelemetry());
        } finally {
            try (Stream<Path> files = Files.list(dataDirectory)) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
            Files.delete(dataDirectory);
        }
    }
}
