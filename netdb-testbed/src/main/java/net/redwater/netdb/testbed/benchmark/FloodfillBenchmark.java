package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.EventLoops;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;
import org.HdrHistogram.Histogram;

/** Finds the query rate of a floodfill process that is pinned to one core, then offers it multiples of that rate. */
public final class FloodfillBenchmark {
    private static final int GENERATOR_COUNT = 4;
    private static final double INITIAL_RATE = 5000;
    private static final double RAMP_FACTOR = 1.25;
    private static final int WARMUP_STEP_COUNT = 4;

    /** The heap, collector and compiler options that the launcher gives a router. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms16m",
            "-Xmn8m",
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:FreqInlineSize=75",
            "-XX:MaxInlineLevel=6",
            "-XX:InlineSmallCode=1000",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr");

    private final Process process;
    private final Endpoint server;
    private final AnswerSampler sampler;
    private final List<byte[]> queries;
    private final Duration stepDuration;
    private final Consumer<StepResult> listener;

    private FloodfillBenchmark(
            Process process,
            Endpoint server,
            AnswerSampler sampler,
            List<byte[]> queries,
            Duration stepDuration,
            Consumer<StepResult> listener) {
        this.process = process;
        this.server = server;
        this.sampler = sampler;
        this.queries = queries;
        this.stepDuration = stepDuration;
        this.listener = listener;
    }

    /** Runs the benchmark, which needs {@code taskset}. The databases go to {@code directory}, which must be empty. */
    public static void runBenchmark(int cpuIndex, Duration stepDuration, Path directory, Consumer<StepResult> listener)
            throws IOException {
        long publishTimeMillis = System.currentTimeMillis();
        Process process = startServer(cpuIndex, directory.resolve("server.db"), publishTimeMillis);
        try (EventLoops loops = new EventLoops(1);
                SqliteDatabase database = SqliteDatabase.open(directory.resolve("sampler.db"))) {
            String port = process.inputReader().readLine();
            if (port == null) {
                throw new IOException("the floodfill process on CPU " + cpuIndex + " ended before it was ready");
            }
            Endpoint server = BenchmarkData.ANY_LOOPBACK_PORT.withPort(Integer.parseInt(port));
            RouterLoop loop = loops.getLoop(0);
            UdpSocket socket = loop.bind(BenchmarkData.ANY_LOOPBACK_PORT);
            AnswerSampler sampler = CompletableFuture.supplyAsync(
                            () -> new AnswerSampler(
                                    BenchmarkData.createEnvironment(loop, socket, database, 0),
                                    socket,
                                    server,
                                    publishTimeMillis),
                            loop)
                    .join();
            List<byte[]> queries =
                    CompletableFuture.supplyAsync(sampler::sealQueries, loop).join();
            new FloodfillBenchmark(process, server, sampler, queries, stepDuration, listener).runSteps();
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private static Process startServer(int cpuIndex, Path databaseFile, long publishTimeMillis) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "taskset",
                "-c",
                Integer.toString(cpuIndex),
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                BenchmarkServer.class.getName(),
                databaseFile.toString(),
                Long.toString(publishTimeMillis)));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private void runSteps() {
        for (int index = 0; index < WARMUP_STEP_COUNT; index++) {
            runStep("warmup", 2 * INITIAL_RATE);
        }
        long peakRate = findPeakRate();
        runStep("3x", 3.0 * peakRate);
        runStep("10x", 10.0 * peakRate);
        runStep("0.5x", 0.5 * peakRate);
        runStep("0.5x", 0.5 * peakRate);
    }

    /** Ends after two consecutive saturated steps, because other work on the machine can spoil a single one. */
    private long findPeakRate() {
        long peakRate = 0;
        double rate = INITIAL_RATE;
        int saturatedStepCount = 0;
        while (saturatedStepCount < 2) {
            rate *= RAMP_FACTOR;
            long answerRate = runStep("ramp", rate).answersPerSecond();
            peakRate = Math.max(peakRate, answerRate);
            saturatedStepCount = answerRate > 0.9 * rate ? 0 : saturatedStepCount + 1;
        }
        if (peakRate == 0) {
            throw new IllegalStateException("the query generator recognized no answer from " + server);
        }
        return peakRate;
    }

    private StepResult runStep(String name, double queriesPerSecond) {
        List<QueryGenerator> generators = Stream.generate(() -> new QueryGenerator(server, queries))
                .limit(GENERATOR_COUNT)
                .toList();
        Duration earlierCpuTime = getCpuTime();
        Executor newThread = task -> new Thread(task, "netdb-generator").start();
        generators.stream()
                .map(generator -> CompletableFuture.runAsync(
                        () -> runGenerator(generator, queriesPerSecond / GENERATOR_COUNT), newThread))
                .toList()
                .forEach(CompletableFuture::join);
        Histogram latencyMicros = new Histogram(2);
        generators.forEach(generator -> latencyMicros.add(generator.latencyMicros));
        double seconds = stepDuration.toMillis() / 1000.0;
        StepResult result = new StepResult(
                name,
                Math.round(sumCounts(generators, generator -> generator.sentCount) / seconds),
                Math.round(latencyMicros.getTotalCount() / seconds),
                Math.round(sumCounts(generators, generator -> generator.busyCount) / seconds),
                getCpuTime().minus(earlierCpuTime).toMillis() / 1000.0 / seconds,
                sumCounts(generators, generator -> generator.attachmentCount)
                        / Math.max(1, sumCounts(generators, generator -> generator.pullCount)),
                latencyMicros.getValueAtPercentile(50) / 1000.0,
                latencyMicros.getValueAtPercentile(99) / 1000.0,
                sampler.correctCount.getAndSet(0),
                sampler.wrongCount.getAndSet(0),
                sampler.unansweredCount.getAndSet(0));
        listener.accept(result);
        return result;
    }

    private void runGenerator(QueryGenerator generator, double queriesPerSecond) {
        try {
            generator.generateLoad(queriesPerSecond, stepDuration);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Duration getCpuTime() {
        return process.info().totalCpuDuration().orElseThrow();
    }

    private static double sumCounts(List<QueryGenerator> generators, ToLongFunction<QueryGenerator> count) {
        return (double) generators.stream().mapToLong(count).sum();
    }
}
