package net.redwater.netdb.cli.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.benchmark.FloodfillBenchmark;
import net.redwater.netdb.testbed.benchmark.StepResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark-floodfill",
        description =
                "Measure the queries per second of a floodfill on one core, then offer it 3 and 10 times that. Needs Linux. Exits 1 on a wrong answer.")
final class ScenarioBenchmarkFloodfillCommand implements Callable<Integer> {
    @Option(
            names = "--cpu",
            paramLabel = "INDEX",
            description = "Core of the floodfill process. Default: ${DEFAULT-VALUE}.")
    private int cpuIndex = 0;

    @Option(
            names = "--step",
            paramLabel = "DURATION",
            defaultValue = "5s",
            description = "Duration of each rate. Default: ${DEFAULT-VALUE}.")
    private Duration stepDuration;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Directory for the databases.")
    private Path outputDirectory;

    @Mixin
    private Output output;

    private long wrongAnswerCount;

    @Override
    public Integer call() throws IOException {
        if (cpuIndex < 0) {
            throw new IllegalArgumentException("--cpu is " + cpuIndex + ", expected at least 0");
        }
        if (stepDuration.toMillis() < 100) {
            throw new IllegalArgumentException(
                    "--step is " + stepDuration.toMillis() + " ms, expected at least 100 ms");
        }
        Path directory = Files.createTempDirectory(Files.createDirectories(outputDirectory), "floodfill-");

        FloodfillBenchmark.runBenchmark(cpuIndex, stepDuration, directory, step -> {
            wrongAnswerCount += step.wrongSampleCount();
            output.printRecord(step, formatStep(step));
        });
        return wrongAnswerCount == 0 ? ExitCodes.SUCCESS : ExitCodes.NEGATIVE_RESULT;
    }

    private static String formatStep(StepResult step) {
        return String.format(
                Locale.ROOT,
                "%-6s offered %6d/s, answered %5d/s, busy %4d/s, CPU %3.0f%%, pulls %3.0f%%, p50 %.1f ms, p99 %.1f ms; samples: %d correct, %d wrong, %d unanswered",
                step.name(),
                step.offeredPerSecond(),
                step.answersPerSecond(),
                step.busyPerSecond(),
                100 * step.cpuUtilization(),
                100 * step.pullSuccessRate(),
                step.p50Millis(),
                step.p99Millis(),
                step.correctSampleCount(),
                step.wrongSampleCount(),
                step.unansweredSampleCount());
    }
}
