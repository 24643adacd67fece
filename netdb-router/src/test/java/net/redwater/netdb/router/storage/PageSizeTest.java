package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageSizeTest {
    private static final int PAGE_SIZE_OFFSET = 16;
    private static final int WRITE_VERSION_OFFSET = 18;
    private static final int WRITE_AHEAD_LOG_VERSION = 2;

    @TempDir
    private Path directory;

    @Test
    void convertedFileKeepsItsRowsAndItsWriteAheadLog() throws IOException {
        Path file = directory.resolve("records.db");
        List<byte[]> values = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            Storage storage = database.createStorage(0, Runnable::run);
            for (byte key = 0; key < 40; key++) {
                byte[] value = new byte[100 * key + 1];
                Arrays.fill(value, key);
                values.add(value);
                storage.put(Storage.Table.RECORDS, new byte[] {key}, value, Storage.WriteCallback.NONE);
            }
        }
        assertThat(readHeader(file).getShort(PAGE_SIZE_OFFSET)).isEqualTo((short) 4096);

        PageSize.convertFile(file);

        List<byte[]> loadedValues = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(0, Runnable::run)
                    .load(Storage.Table.RECORDS, (key, value) -> loadedValues.add(value));
        }
        assertThat(loadedValues).containsExactlyElementsOf(values);
        assertThat(readHeader(file).getShort(PAGE_SIZE_OFFSET)).isEqualTo((short) PageSize.BYTES);
        assertThat(readHeader(file).get(WRITE_VERSION_OFFSET)).isEqualTo((byte) WRITE_AHEAD_LOG_VERSION);
    }

    private static ByteBuffer readHeader(Path file) throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(file));
    }
}
