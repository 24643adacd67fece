package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import net.redwater.netdb.testbed.multihost.SybilFile;
import net.redwater.netdb.testbed.plan.SetupSchedule;
import net.redwater.netdb.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Mixin with the options that must be the same in every step of a run on several hosts. */
final class MultiHostOptions {
    @Mixin
    private ScenarioOptions scenarioOptions;

    @Option(
            names = "--sybils",
            paramLabel = "FILE",
            description = "The output of 'scenario grind', to skip the grinding.")
    private @Nullable Path sybilFile;

    Scenario readScenario() throws IOException {
        return SetupSchedule.fixDuration(scenarioOptions.readScenario());
    }

    List<Long> readSybilNonces(Scenario scenario) throws IOException {
        return sybilFile == null ? List.of() : SybilFile.read(sybilFile, scenario);
    }
}
