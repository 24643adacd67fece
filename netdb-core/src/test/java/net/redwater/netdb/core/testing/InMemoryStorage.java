package net.redwater.netdb.core.testing;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Storage;

/** A disk whose writes become durable, in order, after an fsync delay. */
public final class InMemoryStorage implements Storage {
    private static final long FSYNC_MILLIS = 1;

    private final VirtualScheduler scheduler;
    private final Map<Table, Map<byte[], byte[]>> durableTables = new EnumMap<>(Table.class);
    private final Queue<Cancellable> pendingWrites = new ArrayDeque<>();
    private long lastCompletionMillis;
    private boolean failing;

    public InMemoryStorage(VirtualScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** While {@code failing} is true, writes complete unsuccessfully and change nothing. */
    public void setFailing(boolean failing) {
        this.failing = failing;
    }

    /** Returns the live, modifiable contents of {@code table}, keyed by content. */
    public Map<byte[], byte[]> getDurableEntries(Table table) {
        return durableTables.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
    }

    /** Discards the writes that are not durable yet, without calling their callbacks. */
    public void discardPendingWrites() {
        pendingWrites.forEach(Cancellable::cancel);
        pendingWrites.clear();
    }

    /** Empties every table. */
    public void eraseTables() {
        durableTables.clear();
    }

    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
        getDurableEntries(table).forEach(visitor);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        enqueueWrite(() -> getDurableEntries(table).put(key, value), callback);
    }

    @Override
    public void delete(Table table, byte[] key) {
        enqueueWrite(() -> getDurableEntries(table).remove(key), WriteCallback.NONE);
    }

    private void enqueueWrite(Runnable write, WriteCallback callback) {
        long nowMillis = scheduler.getMonotonicMillis();
        lastCompletionMillis = Math.max(lastCompletionMillis, nowMillis + FSYNC_MILLIS);
        pendingWrites.add(scheduler.schedule(lastCompletionMillis - nowMillis, () -> {
            pendingWrites.remove();
            if (!failing) {
                write.run();
            }
            callback.handleCompletion(!failing);
        }));
    }
}
