package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.history.PublishHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge-publishes", description = "Merge the publishes of all hosts into one file for check-host.")
final class ScenarioMergePublishesCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "PUBLISHES", description = "The output of run-host on each host.")
    private List<Path> inputFiles;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the merged publishes.")
    private Path outputFile;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        List<PublishHistory> parts = new ArrayList<>();
        for (Path file : inputFiles) {
            parts.add(PublishHistory.read(file));
        }
        return writePublishes(PublishHistory.merge(parts), outputFile, output);
    }

    static int writePublishes(PublishHistory history, Path file, Output output) throws IOException {
        history.write(file);
        int publishCount = history.publishes().size();
        output.printResult(
                JsonNodeFactory.instance.objectNode().put("publish_count", publishCount),
                "Wrote " + publishCount + " publishes to " + file);
        return ExitCodes.SUCCESS;
    }
}
