package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.multihost.SybilFile;
import net.redwater.netdb.testbed.plan.SetupSchedule;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "grind", description = "Compute the Sybil identities for a run on several hosts once, in advance.")
final class ScenarioGrindCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions options;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "The file to pass as --sybils.")
    private Path outputFile;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        int sybilCount = SybilFile.create(outputFile, SetupSchedule.fixDuration(options.readScenario()));
        output.printResult(
                JsonNodeFactory.instance.objectNode().put("sybil_count", sybilCount),
                "Wrote " + sybilCount + " Sybils to " + outputFile);
        return ExitCodes.SUCCESS;
    }
}
