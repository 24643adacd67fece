package net.redwater.netdb.router;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.storage.ErasableStorage;
import org.jspecify.annotations.Nullable;

/** A host's {@code state.db} in virtual time. As in production, a failed write joins every later transaction. */
final class SimulatedStateDatabase {
    static final long DEFAULT_COMMIT_MILLIS = 5;
    private static final long RETRY_INTERVAL_MILLIS = 1000;

    private final Map<String, Map<byte[], byte[]>> tables = new HashMap<>();
    private final List<Write> unsyncedWrites = new ArrayList<>();
    private final List<Storage.WriteCallback> callbacks = new ArrayList<>();
    private boolean commitScheduled;
    private boolean retryScheduled;
    private boolean failing;
    private long commitMillis = DEFAULT_COMMIT_MILLIS;

    /** {@code value} is null for a deletion. */
    private record Write(String tableName, byte[] key, byte @Nullable [] value) {}

    void setFailing(boolean failing) {
        this.failing = failing;
    }

    void setCommitMillis(long commitMillis) {
        this.commitMillis = commitMillis;
    }

    /** Returns whether there were any. */
    boolean discardUnsyncedWrites() {
        boolean hadWrites = !unsyncedWrites.isEmpty();
        unsyncedWrites.clear();
        callbacks.clear();
        commitScheduled = false;
        retryScheduled = false;
        return hadWrites;
    }

    /** {@code scheduler} is that of the current process. */
    ErasableStorage openNamespace(String namespace, Scheduler scheduler) {
        return new ErasableStorage() {
            @Override
            public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                getRows(namespace + table).forEach(visitor);
            }

            @Override
            public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
                unsyncedWrites.add(new Write(namespace + table, key, value));
                awaitCommit(scheduler, callback);
            }

            @Override
            public void delete(Table table, byte[] key) {
                erase(table, key, WriteCallback.NONE);
            }

            @Override
            public void erase(Table table, byte[] key, WriteCallback callback) {
                unsyncedWrites.add(new Write(namespace + table, key, null));
                awaitCommit(scheduler, callback);
            }

            @Override
            public void flush(Table table, WriteCallback callback) {
                if (unsyncedWrites.stream().anyMatch(write -> write.tableName.equals(namespace + table))) {
                    awaitCommit(scheduler, callback);
                } else {
                    callback.handleCompletion(true);
                }
            }
        };
    }

    private void awaitCommit(Scheduler scheduler, Storage.WriteCallback callback) {
        callbacks.add(callback);
        if (!commitScheduled) {
            commitScheduled = true;
            scheduler.schedule(commitMillis, () -> commitWrites(scheduler));
        }
    }

    private void commitWrites(Scheduler scheduler) {
        commitScheduled = false;
        if (failing) {
            if (!retryScheduled) {
                retryScheduled = true;
                scheduler.schedule(RETRY_INTERVAL_MILLIS, () -> {
                    retryScheduled = false;
                    awaitCommit(scheduler, Storage.WriteCallback.NONE);
                });
            }
        } else {
            unsyncedWrites.forEach(write -> getRows(write.tableName).compute(write.key, (key, value) -> write.value));
            unsyncedWrites.clear();
        }
        List<Storage.WriteCallback> completed = List.copyOf(callbacks);
        callbacks.clear();
        completed.forEach(callback -> callback.handleCompletion(!failing));
    }

    private Map<byte[], byte[]> getRows(String tableName) {
        return tables.computeIfAbsent(tableName, unused -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
