package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import net.redwater.netdb.router.config.PrivateFiles;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/** Detects that the registered services were lost with an emptied, deleted or restored database. Used only on the loop. */
public final class RollbackDetector implements ErasableStorage {
    private static final Logger LOG = AsyncLogger.getLogger(RollbackDetector.class);
    private static final String ALARM_FILE = "services.lost";

    private final SqliteDatabase database;
    private final ErasableStorage storage;
    private final MirroredRow changes;
    private final Path alarmFile;

    /** The caller must not use the table {@code VERSIONS}. */
    public RollbackDetector(SqliteDatabase database, long namespace, Executor loop, Path directory) throws IOException {
        this.database = database;
        storage = database.createStorage(namespace, loop);
        changes = new MirroredRow(database, namespace, loop, "change-count", directory.resolve("services.changes"));
        alarmFile = directory.resolve(ALARM_FILE);
        if (changes.wasRolledBack()) {
            reportLoss(directory);
            countChange();
        }
        findProblem().ifPresent(LOG::error);
    }

    /** Makes the router unhealthy. It waits for the disk, so it suits only the start. */
    public static void reportLoss(Path directory) throws IOException {
        PrivateFiles.replaceFile(directory.resolve(ALARM_FILE), "");
    }

    /** Returns whether a service was ever registered. */
    public boolean hasChanges() {
        return changes.hasChanges();
    }

    /** Makes the router unhealthy after a restore that included the count. It waits for the disk once. */
    public void reportRestore() {
        try {
            PrivateFiles.replaceFile(alarmFile, "");
            findProblem().ifPresent(LOG::error);
        } catch (IOException exception) {
            LOG.error("The data directory was restored from a backup, and {} cannot be written", alarmFile, exception);
        }
    }

    /** The problem outlasts restarts, until the operator deletes its file. Callable on any thread. */
    public Optional<String> findProblem() {
        return Files.exists(alarmFile)
                ? Optional.of(
                        "Registered services were lost or reverted, or may have been, because state.db was damaged, emptied, deleted or restored from a backup. Register them again, then delete "
                                + alarmFile.getFileName() + " in the data directory.")
                : Optional.empty();
    }

    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
        storage.load(table, (key, value) -> {
            // Release 0.1.0 kept no count.
            if (!changes.hasChanges()) {
                countChange();
            }
            visitor.accept(key, value);
        });
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        writeWithCount(() -> storage.put(table, key, value, callback));
    }

    @Override
    public void delete(Table table, byte[] key) {
        writeWithCount(() -> storage.delete(table, key));
    }

    @Override
    public void erase(Table table, byte[] key, WriteCallback callback) {
        writeWithCount(() -> storage.erase(table, key, callback));
    }

    @Override
    public void flush(Table table, WriteCallback callback) {
        storage.flush(table, callback);
    }

    /** A backup that had the count without its change would hide the loss of that change. */
    private void writeWithCount(Runnable write) {
        database.submitTogether(() -> {
            countChange();
            write.run();
        });
    }

    private void countChange() {
        changes.recordChange(new byte[0], WriteCallback.NONE);
    }
}
