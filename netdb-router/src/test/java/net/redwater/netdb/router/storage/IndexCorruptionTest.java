package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A flipped bit in the structure of the index, which changes no column's bytes, is repaired from the table. */
class IndexCorruptionTest {
    private static final long NAMESPACE = 7;
    private static final Storage.Table TABLE = Storage.Table.ROUTER_STATE;
    private static final String KEY = "service key";
    private static final byte[] KEY_BYTES = KEY.getBytes(StandardCharsets.US_ASCII);

    // Offsets from the table name in an index entry, into its header. Bit 0 of a serial type selects TEXT or BLOB.
    private static final int TABLE_NAME_TYPE_OFFSET = -4;
    private static final int KEY_TYPE_OFFSET = -3;

    /** The low byte of the cell count in the third page of 4,096 bytes, which is the index. */
    private static final int CELL_COUNT_POSITION = 2 * 4096 + 4;

    private Path file;

    @BeforeEach
    void createDatabase(@TempDir Path directory) throws IOException {
        file = directory.resolve("state.db");
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(NAMESPACE, Runnable::run)
                    .put(TABLE, KEY_BYTES, new byte[1], Storage.WriteCallback.NONE);
        }
    }

    @Test
    void rowWithAFlippedKeyTypeCanBeErased() throws IOException {
        flipBitAndRepair(findIndexEntry() + KEY_TYPE_OFFSET);

        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(NAMESPACE, Runnable::run).erase(TABLE, KEY_BYTES, Storage.WriteCallback.NONE);
        }

        assertThat(loadKeys()).as("keys after the erasure").isEmpty();
    }

    @Test
    void rowWithAFlippedTableNameTypeIsLoaded() throws IOException {
        flipBitAndRepair(findIndexEntry() + TABLE_NAME_TYPE_OFFSET);

        assertThat(loadKeys()).as("keys after the repair").containsExactly(KEY);
    }

    @Test
    void rowThatAFlippedCellCountHidesIsLoaded() throws IOException {
        flipBitAndRepair(CELL_COUNT_POSITION);

        assertThat(loadKeys()).as("keys after the repair").containsExactly(KEY);
    }

    /** The table's page precedes the index's. */
    private int findIndexEntry() throws IOException {
        return DatabaseFiles.toText(Files.readAllBytes(file)).lastIndexOf(TABLE.name() + KEY);
    }

    private void flipBitAndRepair(int position) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[position] ^= 1;
        Files.write(file, content);
        RowChecksums.repairRows(file, (namespace, tableName) -> {});
    }

    private List<String> loadKeys() throws IOException {
        List<String> keys = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(NAMESPACE, Runnable::run)
                    .load(TABLE, (key, value) -> keys.add(DatabaseFiles.toText(key)));
        }
        return keys;
    }
}
