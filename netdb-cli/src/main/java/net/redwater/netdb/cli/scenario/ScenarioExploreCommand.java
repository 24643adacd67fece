package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.testbed.exploration.FailureClass;
import net.redwater.netdb.testbed.exploration.FaultPattern;
import net.redwater.netdb.testbed.exploration.ScenarioExplorer;
import net.redwater.netdb.testbed.exploration.ScenarioGenerator;
import net.redwater.netdb.testbed.exploration.SeedFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "explore",
        description = "Simulate random small scenarios, one per seed. Exits 1 if any has a violation.")
final class ScenarioExploreCommand implements Callable<Integer> {
    private static final int SCENARIOS_PER_PROGRESS_LINE = 50;

    @Option(names = "--first-seed", paramLabel = "N", description = "The first seed. Default: 1.")
    private long firstSeed = 1;

    @Option(names = "--count", paramLabel = "N", description = "The number of seeds. Default: 100.")
    private int count = 100;

    @Option(
            names = "--pattern",
            paramLabel = "NAME",
            split = ",",
            description = "Skip the seeds of other fault patterns. One or more of: ${COMPLETION-CANDIDATES}.")
    private List<FaultPattern> patterns = List.of(FaultPattern.values());

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Where to write seed-N.toml for each failing seed. Default: failed-seeds.")
    private Path outputDirectory = Path.of("failed-seeds");

    @Option(
            names = "--tolerate-known-issues",
            description =
                    "Exit 0 if each failure has the trigger of an open bug, and no bug exceeds its measured rate.")
    private boolean toleratesKnownIssues;

    @Mixin
    private ThreadCountOption threads;

    @Mixin
    private AssertionsOption assertions;

    @Mixin
    private Output output;

    @Override
    public Integer call() {
        assertions.enableAssertions();
        if (count < 1) {
            throw new IllegalArgumentException("--count is " + count + ", expected at least 1");
        }
        long[] seeds = LongStream.iterate(firstSeed, seed -> seed + 1)
                .filter(seed -> patterns.contains(FaultPattern.fromSeed(seed)))
                .limit(count)
                .toArray();
        ScenarioExplorer.Result result =
                ScenarioExplorer.exploreSeeds(seeds, threads.getThreadCount(), this::handleCompletion);
        List<SeedFailure> failures = result.failures();
        ObjectMapper mapper = new ObjectMapper();
        ObjectNode document = mapper.createObjectNode()
                .put("first_seed", firstSeed)
                .put("count", count)
                .put("assertions", RouterNode.class.desiredAssertionStatus());
        ObjectNode seedCounts = document.putObject("seed_counts");
        for (FailureClass failureClass : FailureClass.values()) {
            seedCounts.put(
                    formatName(failureClass),
                    selectFailures(failures, failureClass).size());
        }
        result.excused().writeTo(document);
        output.printResult(
                document.set("failures", mapper.valueToTree(failures)),
                formatSummary(failures) + "\n  " + result.excused().formatText());
        if (toleratesKnownIssues) {
            List<String> unexpected = result.listUnexpectedFailures(seeds);
            unexpected.forEach(line -> output.printProgress("not tolerated: " + line));
            return unexpected.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
        }
        return failures.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
    }

    /** Reports each failure at once, so that an interrupted exploration loses nothing. */
    private void handleCompletion(int completedCount, @Nullable SeedFailure failure) {
        if (failure != null) {
            writeScenario(failure.seed());
            output.printProgress(failure.formatLine());
        }
        if (completedCount % SCENARIOS_PER_PROGRESS_LINE == 0) {
            output.printProgress(completedCount + " of " + count + " scenarios completed");
        }
    }

    private void writeScenario(long seed) {
        try {
            Path file = Files.createDirectories(outputDirectory).resolve("seed-" + seed + ".toml");
            Files.writeString(file, ScenarioGenerator.generateScenario(seed));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private String formatSummary(List<SeedFailure> failures) {
        StringBuilder summary = new StringBuilder(failures.size() + " of " + count + " scenarios failed");
        if (!failures.isEmpty()) {
            summary.append("; their files are in ").append(outputDirectory);
        }
        for (FailureClass failureClass : FailureClass.values()) {
            List<SeedFailure> selected = selectFailures(failures, failureClass);
            Map<FaultPattern, Integer> seedCounts = new TreeMap<>();
            selected.forEach(failure -> seedCounts.merge(failure.pattern(), 1, Integer::sum));
            summary.append("\n  %s: %d seeds%s"
                    .formatted(formatName(failureClass), selected.size(), selected.isEmpty() ? "" : " " + seedCounts));
        }
        return summary.toString();
    }

    private static List<SeedFailure> selectFailures(List<SeedFailure> failures, FailureClass failureClass) {
        return failures.stream()
                .filter(failure -> failure.classes().contains(failureClass))
                .toList();
    }

    private static String formatName(FailureClass failureClass) {
        return failureClass.name().toLowerCase(Locale.ROOT);
    }
}
