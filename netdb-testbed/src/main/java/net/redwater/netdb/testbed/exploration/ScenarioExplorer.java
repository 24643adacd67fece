package net.redwater.netdb.testbed.exploration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.report.ExcusedCounts;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Findings;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import org.jspecify.annotations.Nullable;

/** Simulates generated scenarios in parallel, each on one thread. */
public final class ScenarioExplorer {
    private static final int MAX_FRAME_COUNT = 4;

    /** Observes an exploration. Calls come from worker threads, one at a time. */
    @FunctionalInterface
    public interface Listener {
        /** Reports that one more scenario has ended; {@code failure} is null if it passed. */
        void handleCompletion(int completedCount, @Nullable SeedFailure failure);
    }

    /** The failures ordered by seed, and the sum of all seeds' excused results. */
    public record Result(List<SeedFailure> failures, ExcusedCounts excused) {
        /** Describes each failure that no open bug explains, and each bug that fails too many of {@code seeds}. */
        public List<String> listUnexpectedFailures(long[] seeds) {
            List<String> lines = new ArrayList<>();
            failures.stream()
                    .filter(failure -> failure.knownBug() == null)
                    .forEach(failure -> lines.add(failure.formatLine()));
            for (KnownBug bug : KnownBug.values()) {
                long failureCount = failures.stream()
                        .filter(failure -> failure.knownBug() == bug)
                        .count();
                int maxFailureCount = bug.computeMaxFailureCount(seeds);
                if (failureCount > maxFailureCount) {
                    lines.add("known issue " + bug.getNumber() + " failed " + failureCount + " seeds, expected at most "
                            + maxFailureCount);
                }
            }
            return lines;
        }
    }

    private final Listener listener;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final List<SeedFailure> failures = new ArrayList<>();
    private int completedCount;
    private ExcusedCounts excused = ExcusedCounts.NONE;

    private ScenarioExplorer(Listener listener) {
        this.listener = listener;
    }

    public static Result exploreSeeds(long[] seeds, int threadCount, Listener listener) {
        ScenarioExplorer explorer = new ScenarioExplorer(listener);
        ForkJoinPool pool = new ForkJoinPool(threadCount);
        try {
            List<ForkJoinTask<?>> workers = new ArrayList<>();
            for (int index = 0; index < threadCount; index++) {
                workers.add(pool.submit(() -> explorer.runWorker(seeds)));
            }
            workers.forEach(ForkJoinTask::join);
        } finally {
            pool.shutdownNow();
        }
        return new Result(
                explorer.failures.stream()
                        .sorted(Comparator.comparingLong(SeedFailure::seed))
                        .toList(),
                explorer.excused);
    }

    /** Simulates the scenario of {@code seed}. It fails on a violation, a stalled setup or an exception. */
    public static Optional<SeedFailure> checkSeed(long seed) {
        return checkSeed(seed, counts -> {});
    }

    private static Optional<SeedFailure> checkSeed(long seed, Consumer<ExcusedCounts> excusedConsumer) {
        Scenario scenario = ScenarioFile.parse("seed " + seed, ScenarioGenerator.generateScenario(seed));
        try {
            TableHistory tables = new TableHistory();
            ScenarioSimulation.Result result =
                    ScenarioSimulation.run(scenario, SimulationOptions.SINGLE_THREADED, tables, line -> {});
            PartialReport report = result.report().getResults();
            excusedConsumer.accept(ExcusedCounts.of(report));
            return findViolation(seed, report, new ObservedRun(result.run(), tables));
        } catch (RuntimeException | AssertionError exception) {
            String origin = Arrays.stream(exception.getStackTrace())
                    .limit(MAX_FRAME_COUNT)
                    .map(frame -> " at " + frame)
                    .collect(Collectors.joining());
            return Optional.of(new SeedFailure(
                    seed,
                    FaultPattern.fromSeed(seed),
                    List.of(FailureClass.EXCEPTION),
                    Map.of(exception.getClass().getSimpleName(), 1L),
                    exception.getMessage() + origin,
                    null));
        }
    }

    private static Optional<SeedFailure> findViolation(long seed, PartialReport report, ObservedRun run) {
        Findings findings = report.findings();
        List<FindingKind> kinds = Stream.of(FindingKind.values())
                .filter(kind -> kind.isViolation() && findings.getCount(kind) > 0)
                .sorted(Comparator.comparing((FindingKind kind) -> FailureClass.classifyViolation(kind, report))
                        .thenComparing(kind -> kind == FindingKind.PROMISE_1))
                .toList();
        Map<String, Long> counts = new TreeMap<>();
        kinds.forEach(kind -> counts.put(kind.name().toLowerCase(Locale.ROOT), findings.getCount(kind)));
        List<FailureClass> classes = kinds.stream()
                .map(kind -> FailureClass.classifyViolation(kind, report))
                .distinct()
                .toList();
        return kinds.stream()
                .findFirst()
                .map(kind -> new SeedFailure(
                        seed,
                        FaultPattern.fromSeed(seed),
                        classes,
                        counts,
                        findings.getDescriptions(kind).get(0),
                        KnownBug.recognizeFindings(FaultPattern.fromSeed(seed), run, findings)
                                .orElse(null)));
    }

    private void runWorker(long[] seeds) {
        for (int index = nextIndex.getAndIncrement();
                index < seeds.length && !Thread.currentThread().isInterrupted();
                index = nextIndex.getAndIncrement()) {
            recordCompletion(checkSeed(seeds[index], this::addExcusedCounts).orElse(null));
        }
    }

    private synchronized void addExcusedCounts(ExcusedCounts counts) {
        excused = excused.add(counts);
    }

    private synchronized void recordCompletion(@Nullable SeedFailure failure) {
        if (failure != null) {
            failures.add(failure);
        }
        listener.handleCompletion(++completedCount, failure);
    }
}
