package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Mixin with a scenario file and the options that override it. */
final class ScenarioOptions {
    @Parameters(index = "0", paramLabel = "FILE", description = "The scenario file.")
    private Path file;

    @Option(names = "--seed", paramLabel = "N", description = "Replace the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--setup",
            paramLabel = "DURATION",
            description = "Begin the warmup after this fixed time, such as 90s.")
    private @Nullable Duration setup;

    Scenario readScenario() throws IOException {
        Scenario scenario = ScenarioFile.read(file);
        if (seed != null) {
            scenario = scenario.withSeed(seed);
        }
        return setup == null ? scenario : scenario.withSetupMillis(setup.toMillis());
    }
}
