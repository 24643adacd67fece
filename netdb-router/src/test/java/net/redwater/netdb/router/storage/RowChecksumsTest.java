package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowChecksumsTest {
    private static final Map<String, String> ROWS =
            Map.of("first key", "first value", "other key", "other value", "", "");

    private final List<String> losses = new ArrayList<>();
    private Path file;

    @BeforeEach
    void createDatabase(@TempDir Path directory) throws IOException {
        file = directory.resolve("state.db");
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            Storage storage = database.createStorage(7, Runnable::run);
            ROWS.forEach((key, value) -> storage.put(
                    Storage.Table.ROUTER_STATE,
                    key.getBytes(StandardCharsets.US_ASCII),
                    value.getBytes(StandardCharsets.US_ASCII),
                    Storage.WriteCallback.NONE));
        }
    }

    @Test
    void leavesIntactFileUnchanged() throws IOException {
        byte[] content = Files.readAllBytes(file);

        assertThat(repairAndLoadRows()).isEqualTo(ROWS);

        assertThat(file).hasBinaryContent(content);
        assertThat(losses).isEmpty();
    }

    /** Offset -1 is the namespace, 0 the table name and 12 the key. */
    @ParameterizedTest
    @CsvSource({"false, -1", "false, 0", "false, 12", "true, -1", "true, 0", "true, 12"})
    void repairsEitherCopyOfThePrimaryKey(boolean inIndex, int offset) throws IOException {
        flipBit("ROUTER_STATEfirst key", inIndex, offset);

        assertThat(repairAndLoadRows()).isEqualTo(ROWS);

        assertThat(losses).isEmpty();
        assertThat(CorruptionCheck.findDamage(file)).isEmpty();
    }

    /** The offsets are those of the types of the table name and the key, in the record's header. */
    @ParameterizedTest
    @CsvSource({"false, -5", "false, -4", "true, -4", "true, -3"})
    void repairsTheTypeInEitherCopyOfThePrimaryKey(boolean inIndex, int offset) throws Exception {
        flipBit("ROUTER_STATEother key", inIndex, offset, 1);

        assertThat(repairAndLoadRows()).isEqualTo(ROWS);

        assertThat(losses).isEmpty();
        assertThat(CorruptionCheck.findDamage(file)).isEmpty();
    }

    /** Offset 0 is the value, and 11 the checksum. */
    @ParameterizedTest
    @ValueSource(ints = {0, 11})
    void deletesAndReportsOnlyTheDamagedRow(int offset) throws IOException {
        flipBit("first value", false, offset);

        assertThat(repairAndLoadRows()).containsOnlyKeys("other key", "");
        assertThat(repairAndLoadRows()).containsOnlyKeys("other key", "");

        assertThat(losses).containsExactly("7 ROUTER_STATE");
    }

    @Test
    void keepsDamagedRowUntilItsLossIsReported() throws IOException {
        flipBit("first value", false, 0);

        assertThatThrownBy(() -> RowChecksums.repairRows(file, (namespace, tableName) -> {
                    throw new IOException("expected by this test");
                }))
                .hasMessage("expected by this test");

        repairAndLoadRows();
        assertThat(losses).hasSize(1);
    }

    @Test
    void addsChecksumsToSchemaVersion1() throws Exception {
        WriteFault.executeSql(file, "ALTER TABLE entries DROP COLUMN checksum");
        WriteFault.executeSql(file, "PRAGMA user_version = 1");

        assertThat(CorruptionCheck.findDamage(file)).isEmpty();
        assertThat(repairAndLoadRows()).isEqualTo(ROWS);

        flipBit("first value", false, 0);
        assertThat(repairAndLoadRows()).doesNotContainKey("first key");
    }

    private void flipBit(String text, boolean inIndex, int offset) throws IOException {
        flipBit(text, inIndex, offset, 0x10);
    }

    /** The table's page precedes the index's. */
    private void flipBit(String text, boolean inIndex, int offset, int mask) throws IOException {
        byte[] content = Files.readAllBytes(file);
        String contentText = DatabaseFiles.toText(content);
        content[(inIndex ? contentText.lastIndexOf(text) : contentText.indexOf(text)) + offset] ^= (byte) mask;
        Files.write(file, content);
    }

    private Map<String, String> repairAndLoadRows() throws IOException {
        RowChecksums.repairRows(file, (namespace, tableName) -> losses.add(namespace + " " + tableName));
        Map<String, String> rows = new HashMap<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(7, Runnable::run)
                    .load(
                            Storage.Table.ROUTER_STATE,
                            (key, value) -> rows.put(DatabaseFiles.toText(key), DatabaseFiles.toText(value)));
        }
        return rows;
    }
}
