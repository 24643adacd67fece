package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import net.redwater.netdb.core.runtime.Metrics;

/** A text file of what a host's routers have counted, such as datagrams by type, which is readable during the run. */
final class CounterLog {
    private static final long INTERVAL_SECONDS = 10;

    private final Path file;
    private final Map<Integer, Metrics> metricsByRouterIndex;
    private final IntFunction<Executor> routerThreads;
    private final Map<String, Long> previousSums = new HashMap<>();
    private long previousIntervalIndex;

    CounterLog(Path file, Map<Integer, Metrics> metricsByRouterIndex, IntFunction<Executor> routerThreads) {
        this.file = file;
        this.metricsByRouterIndex = metricsByRouterIndex;
        this.routerThreads = routerThreads;
    }

    /** Once per interval, appends {@code runSecond} and {@code NAME=INCREASE} for each counter that has grown. */
    void appendIfDue(long runSecond) {
        if (runSecond / INTERVAL_SECONDS == previousIntervalIndex) {
            return;
        }
        previousIntervalIndex = runSecond / INTERVAL_SECONDS;
        StringBuilder line = new StringBuilder().append(runSecond);
        sumCounters().forEach((name, sum) -> {
            long increase = sum - previousSums.getOrDefault(name, 0L);
            previousSums.put(name, sum);
            if (increase > 0) {
                line.append(' ').append(name).append('=').append(increase);
            }
        });
        try {
            Files.writeString(file, line.append('\n'), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private SortedMap<String, Long> sumCounters() {
        SortedMap<String, Long> sums = new TreeMap<>();
        CompletableFuture.allOf(metricsByRouterIndex.entrySet().stream()
                        .map(entry -> CompletableFuture.runAsync(
                                () -> addCounters(entry.getValue(), sums), routerThreads.apply(entry.getKey())))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return sums;
    }

    private static void addCounters(Metrics metrics, Map<String, Long> sums) {
        synchronized (sums) {
            metrics.getCounters().forEach(counter -> sums.merge(counter.getName(), counter.getValue(), Long::sum));
        }
    }
}
