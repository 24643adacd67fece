package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.config.PrivateFiles;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/**
 * A row that counts its changes, and is copied to a file after each commit. The file can only lag, so one that is ahead at the start
 * proves that the database was emptied, deleted or restored, and a crash raises no false alarm.
 */
public final class MirroredRow {
    private static final Logger LOG = AsyncLogger.getLogger(MirroredRow.class);
    private static final Storage.Table TABLE = Storage.Table.VERSIONS;

    /** The count, and any value in hexadecimal. */
    private static final Pattern FILE_FORMAT = Pattern.compile("([0-9]{1,18})(?: ((?:[0-9a-f]{2})++))?");

    private final Storage storage;
    private final byte[] key;
    private final Path file;
    private final Optional<byte[]> fileValue;
    private final boolean rolledBack;
    private volatile long changeCount;

    // After the construction, used only by the database's writer.
    private long fileChangeCount;
    private boolean fileFailing;

    /** The row is in the table {@code VERSIONS} of {@code namespace}, which must hold only such rows. */
    public MirroredRow(SqliteDatabase database, long namespace, Executor loop, String name, Path file)
            throws IOException {
        this.file = file;
        storage = database.createStorage(namespace, loop);
        key = name.getBytes(StandardCharsets.US_ASCII);
        long rowChangeCount = loadRow().readLong();
        Matcher matcher =
                FILE_FORMAT.matcher(Files.notExists(file) ? "" : Files.readString(file, StandardCharsets.ISO_8859_1));
        boolean valid = matcher.matches();
        fileChangeCount = valid ? Long.parseLong(matcher.group(1)) : 0;
        rolledBack = fileChangeCount > rowChangeCount;
        fileValue = valid
                ? Optional.of(HexFormat.of().parseHex(Objects.requireNonNullElse(matcher.group(2), "")))
                : Optional.empty();
        // Counting continues above the file, or else an earlier backup could pass for a later one.
        changeCount = Math.max(rowChangeCount, fileChangeCount);
        updateFile();
        database.addCommitListener(this::updateFile);
    }

    /** Returns whether the file was ahead of the database at the start. */
    public boolean wasRolledBack() {
        return rolledBack;
    }

    /** Returns the value that the file had at the start. */
    public Optional<byte[]> findFileValue() {
        return fileValue;
    }

    /** Writes the row. It is durable only together with all earlier writes to the database. Calls must not overlap. */
    public void recordChange(byte[] value, Storage.WriteCallback callback) {
        long count = changeCount + 1;
        changeCount = count;
        storage.put(
                TABLE, key, new ByteWriter().writeLong(count).writeBytes(value).toByteArray(), callback);
    }

    boolean hasChanges() {
        return changeCount > 0;
    }

    private ByteReader loadRow() {
        List<byte[]> values = new ArrayList<>();
        storage.load(TABLE, (rowKey, value) -> {
            if (Arrays.equals(rowKey, key) && value.length >= Long.BYTES) {
                values.add(value);
            }
        });
        return new ByteReader(values.isEmpty() ? new byte[Long.BYTES] : values.get(0));
    }

    /** After a failure, the next commit repeats it. */
    private void updateFile() {
        if (fileChangeCount == changeCount) {
            return;
        }
        try {
            ByteReader row = loadRow();
            long count = row.readLong();
            if (count > fileChangeCount) {
                PrivateFiles.replaceFile(
                        file, (count + " " + HexFormat.of().formatHex(row.readRemainingBytes())).strip());
                fileChangeCount = count;
                fileFailing = false;
            }
        } catch (IOException | UncheckedIOException exception) {
            if (!fileFailing) {
                LOG.warn("Cannot write {}: {}", file, exception.getMessage());
            }
            fileFailing = true;
        }
    }
}
