package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionCheckTest {
    /** What SQLite reports for a page whose read fails with EIO. */
    private static final Optional<String> READ_ERROR =
            Optional.of("Tree 2 page 5: unable to get the page. error code=8458");

    private Path file;
    private Path renamedFile;
    private byte[] content;

    @BeforeEach
    void createDatabase(@TempDir Path directory) throws IOException {
        file = directory.resolve("records.db");
        renamedFile = directory.resolve("records.db.corrupt");
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(0, Runnable::run)
                    .put(Storage.Table.RECORDS, new byte[] {1}, new byte[] {2}, Storage.WriteCallback.NONE);
        }
        content = Files.readAllBytes(file);
    }

    @Test
    void keepsIntactFileAfterOneFailedRead() throws IOException {
        AtomicInteger checkCount = new AtomicInteger();

        CorruptionCheck.renameIfCorrupt(
                file, path -> checkCount.getAndIncrement() == 0 ? READ_ERROR : CorruptionCheck.findDamage(path));

        assertFileIsKept();
    }

    @Test
    void failsAndKeepsFileIfTwoChecksDisagree() {
        AtomicInteger pageNumber = new AtomicInteger();

        assertThatThrownBy(() -> CorruptionCheck.renameIfCorrupt(
                        file, path -> Optional.of("page " + pageNumber.incrementAndGet())))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("reliably");

        assertFileIsKept();
    }

    @Test
    void failsAndKeepsFileIfItsLogIsUnreadable() throws IOException {
        Files.createDirectory(Path.of(file + "-wal"));

        assertThatThrownBy(() -> CorruptionCheck.renameIfCorrupt(file, path -> READ_ERROR))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("records.db-wal");

        assertFileIsKept();
    }

    @Test
    void keepsFileOfUnknownSchemaVersion() throws Exception {
        WriteFault.executeSql(file, "PRAGMA user_version = " + (SqliteSchema.VERSION + 1));
        content = Files.readAllBytes(file);

        CorruptionCheck.renameIfCorrupt(file);

        assertFileIsKept();
    }

    /** The offsets of the magic text, the write version, the read version, the schema format and the table's page type. */
    @ParameterizedTest
    @ValueSource(ints = {0, 18, 19, 47, 4096})
    void renamesFileWithFlippedBit(int offset) throws IOException {
        assertFileIsRenamedAfterBitFlip(offset);
    }

    @ParameterizedTest
    @ValueSource(strings = {"value BLOB", "key BLOB", "PRIMARY KEY"})
    void renamesFileWithDamagedSchema(String schemaText) throws IOException {
        assertFileIsRenamedAfterBitFlip(DatabaseFiles.toText(content).indexOf(schemaText));
    }

    private void assertFileIsRenamedAfterBitFlip(int offset) throws IOException {
        Files.writeString(renamedFile, "an earlier corrupt file");
        content[offset] ^= 1;
        Files.write(file, content);

        CorruptionCheck.renameIfCorrupt(file);

        assertThat(file).doesNotExist();
        assertThat(renamedFile).hasBinaryContent(content);
    }

    private void assertFileIsKept() {
        assertThat(file).hasBinaryContent(content);
        assertThat(renamedFile).doesNotExist();
    }
}
