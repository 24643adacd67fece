package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips each bit of one row's cells, in the table and in the index. */
class RowBitFlipTest {
    private static final long NAMESPACE = 7;
    private static final Storage.Table TABLE = Storage.Table.RESTRICTIONS;
    private static final int PAGE_BYTES = 4096;

    /** In the header of a leaf page, the offset of the cell that was written last. */
    private static final int CONTENT_START_OFFSET = 5;

    @Test
    void everyFlipIsRepairedOrReported(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("state.db");
        int[] cellEnds = new int[2];
        writeRow(file, "a");
        for (int page = 1; page <= 2; page++) {
            cellEnds[page - 1] = findContentStart(Files.readAllBytes(file), page);
        }
        writeRow(file, "b");
        byte[] original = Files.readAllBytes(file);

        List<String> unreportedFlips = new ArrayList<>();
        int flipCount = 0;
        for (int page = 1; page <= 2; page++) {
            for (int bit = 8 * findContentStart(original, page); bit < 8 * cellEnds[page - 1]; bit++) {
                byte[] content = original.clone();
                content[bit / 8] ^= (byte) (1 << (bit % 8));
                Path copy = Files.write(directory.resolve("flip-" + flipCount++ + ".db"), content);
                if (!isLossReported(copy) && !loadRows(copy).equals(List.of("a=value", "b=value"))) {
                    unreportedFlips.add("byte " + bit / 8 + ", bit " + bit % 8 + ": " + loadRows(copy));
                }
            }
        }

        assertThat(flipCount).isGreaterThan(400);
        assertThat(unreportedFlips).isEmpty();
    }

    @Test
    void changedRowWithoutAChecksumIsReported(@TempDir Path directory) throws IOException, SQLException {
        Path file = directory.resolve("state.db");
        writeRow(file, "a");
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            statement.execute("UPDATE entries SET value = x'00', checksum = NULL");
        }

        assertThat(isLossReported(file)).isTrue();
    }

    private static int findContentStart(byte[] content, int page) {
        return page * PAGE_BYTES + ByteBuffer.wrap(content).getShort(page * PAGE_BYTES + CONTENT_START_OFFSET);
    }

    private static void writeRow(Path file, String key) throws IOException {
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(NAMESPACE, Runnable::run)
                    .put(
                            TABLE,
                            key.getBytes(StandardCharsets.US_ASCII),
                            "value".getBytes(StandardCharsets.US_ASCII),
                            Storage.WriteCallback.NONE);
        }
    }

    /** An exception ends the router's start, with the file's name. */
    private static boolean isLossReported(Path file) {
        AtomicBoolean reported = new AtomicBoolean();
        try {
            RowChecksums.repairRows(
                    file, (namespace, tableName) -> reported.compareAndSet(false, tableName.equals(TABLE.name())));
        } catch (IOException exception) {
            return true;
        }
        return reported.get();
    }

    private static List<String> loadRows(Path file) throws IOException {
        List<String> rows = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(NAMESPACE, Runnable::run)
                    .load(
                            TABLE,
                            (key, value) -> rows.add(DatabaseFiles.toText(key) + "=" + DatabaseFiles.toText(value)));
        }
        return rows;
    }
}
