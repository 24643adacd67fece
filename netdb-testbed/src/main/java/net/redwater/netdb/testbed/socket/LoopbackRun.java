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
import net.redwater.netdb.testbed.scenario.Scenario;

/** Runs all routers of a scenario in this process. */
public final class LoopbackRun {
    private LoopbackRun() {}

    /**
     * Runs {@code scenario} in real time.
     *
     * @param parentDirectory holds the databases during the run. The system's temporary directory would not do: it may be
     *     in memory, where an fsync costs nothing
     */
    public static RunResult runScenario(
            Scenario scenario, int eventLoopCount, Path parentDirectory, Consumer<String> progress) throws IOException {
        Path dataDirectory = Files.createTempDirectory(parentDirectory, "data-");
        try (SocketHost host =
                new SocketHost(scenario, List.of(), HostLayout.LOOPBACK, eventLoopCount, dataDirectory)) {
            return new ScenarioDriver(host.getPlan(), host, NodeCustomizer.NONE, progress).run();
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
