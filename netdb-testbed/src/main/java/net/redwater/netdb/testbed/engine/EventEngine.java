package net.redwater.netdb.testbed.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * Advances virtual time in windows no longer than the lookahead. No event can affect another process within its own
 * window, so the shards of a window run in parallel without rollback. One thread calls this class.
 */
public final class EventEngine implements AutoCloseable {
    /** More shards than threads let idle threads take over work when one shard holds a hot process. */
    private static final int SHARDS_PER_THREAD = 4;

    private final List<Shard> shards = new ArrayList<>();
    private final Inboxes inboxes;
    private final @Nullable ForkJoinPool pool;
    private final long lookaheadMicros;
    private long nowMicros;
    private int processCount;

    /**
     * Creates an engine with no processes.
     *
     * @param lookaheadMicros the minimum delay of an event between two processes
     * @param threadCount 1 runs all events on the caller's thread
     */
    public EventEngine(long startMicros, long lookaheadMicros, int threadCount) {
        if (lookaheadMicros < 1 || threadCount < 1) {
            throw new IllegalArgumentException(
                    "lookaheadMicros=" + lookaheadMicros + " and threadCount=" + threadCount + " must be positive");
        }
        this.nowMicros = startMicros;
        this.lookaheadMicros = lookaheadMicros;
        this.pool = threadCount == 1 ? null : new ForkJoinPool(threadCount);
        int shardCount = threadCount == 1 ? 1 : threadCount * SHARDS_PER_THREAD;
        inboxes = new Inboxes(shardCount);
        for (int index = 0; index < shardCount; index++) {
            shards.add(new Shard(index, inboxes, startMicros));
        }
    }

    /** Creates the process with the next index, from 0. Must not be called from an event. */
    public LogicalProcess createProcess() {
        if (processCount == 1 << LogicalProcess.INDEX_BITS) {
            throw new IllegalStateException("processCount=" + processCount + " is the maximum");
        }
        int index = processCount++;
        return new LogicalProcess(index, shards.get(inboxes.getShardIndex(index)), lookaheadMicros);
    }

    /** Returns the virtual time between runs. Events use {@link LogicalProcess#getNowMicros}. */
    public long getNowMicros() {
        return nowMicros;
    }

    /** Returns how many events have run. */
    public long getEventCount() {
        return shards.stream().mapToLong(Shard::getEventCount).sum();
    }

    /** Runs all events before {@code endMicros}. An event's exception propagates and leaves the engine unusable. */
    public void runUntil(long endMicros) {
        while (nowMicros < endMicros) {
            long windowStartMicros = endMicros;
            for (Shard shard : shards) {
                windowStartMicros = Math.min(windowStartMicros, shard.getNextEventTimeMicros());
            }
            long windowEndMicros = Math.min(endMicros, windowStartMicros + lookaheadMicros);
            runWindow(windowEndMicros);
            nowMicros = windowEndMicros;
        }
    }

    private void runWindow(long endMicros) {
        if (pool == null) {
            shards.get(0).runWindow(endMicros);
            return;
        }
        List<ForkJoinTask<?>> tasks = new ArrayList<>(shards.size());
        for (Shard shard : shards) {
            tasks.add(ForkJoinTask.adapt(() -> shard.runWindow(endMicros)));
        }
        pool.invoke(ForkJoinTask.adapt(() -> ForkJoinTask.invokeAll(tasks)));
    }

    @Override
    public void close() {
        if (pool != null) {
            pool.shutdownNow();
        }
    }
}
