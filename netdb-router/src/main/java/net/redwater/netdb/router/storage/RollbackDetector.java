package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the registered services were lost with an emptied, deleted or restored database. It counts their changes in the
 * database, and copies each durable count to a file. That file can only lag, so a crash raises no false alarm. Used only on the loop.
 */
public final class RollbackDetector implements ErasableStorage {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);
    private static final Table COUNT_TABLE = Table.VERSIONS;
    private static final byte[] COUNT_KEY = "change-count".getBytes(StandardCharsets.US_ASCII);

    private final ErasableStorage storage;
    private final Path countFile;
    private final Path alarmFile;
    private long changeCount;

    /** The caller must not use the table {@code VERSIONS} of {@code storage}. */
    public RollbackDetector(ErasableStorage storage, Path directory) throws IOException {
        this.storage = storage;
        countFile = directory.resolve("services.changes");
        alarmFile = directory.resolve("services.lost");
        storage.load(COUNT_TABLE, (key, value) -> {
            if (Arrays.equals(key, COUNT_KEY) && value.length == Long.BYTES) {
                changeCount = new ByteReader(value).readLong();
            }
        });
        String text = Files.exists(countFile) ? Files.readString(countFile, StandardCharsets.ISO_8859_1) : "";
        if (text.matches("[0-9]{1,18}") && Long.parseLong(text) > changeCount) {
            Files.move(countFile, alarmFile, StandardCopyOption.REPLACE_EXISTING);
        }
        findProblem().ifPresent(LOG::error);
    }

    /** The problem outlasts restarts, until the operator deletes its file. Callable on any thread. */
    public Optional<String> findProblem() {
        return Files.exists(alarmFile)
                ? Optional.of(
                        "Registered services were lost or reverted, because state.db was emptied, deleted or restored from a backup. Register them again, then delete "
                                + alarmFile.getFileName() + " in the data directory.")
                : Optional.empty();
    }

    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
        storage.load(table, (key, value) -> {
            // Release 0.1.0 kept no count.
            if (changeCount == 0) {
                countChange();
            }
            visitor.accept(key, value);
        });
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        countChange();
        storage.put(table, key, value, callback);
    }

    @Override
    public void delete(Table table, byte[] key) {
        countChange();
        storage.delete(table, key);
    }

    @Override
    public void erase(Table table, byte[] key, WriteCallback callback) {
        countChange();
        storage.erase(table, key, callback);
    }

    @Override
    public void flush(Table table, WriteCallback callback) {
        storage.flush(table, callback);
    }

    private void countChange() {
        long count = ++changeCount;
        storage.put(COUNT_TABLE, COUNT_KEY, new ByteWriter().writeLong(count).toByteArray(), durable -> {
            try {
                if (durable) {
                    Files.writeString(countFile, Long.toString(count));
                }
            } catch (IOException exception) {
                LOG.warn("Cannot write {}: {}", countFile, exception.getMessage());
            }
        });
    }
}
