package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.runtime.Storage.Table;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.LoopbackNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SqliteDatabaseTest {
    private Path file;
    private SqliteDatabase database;
    private ErasableStorage storage;

    @BeforeEach
    void openDatabase(@TempDir Path directory) throws IOException {
        file = directory.resolve("name with 100% # signs.db");
        database = SqliteDatabase.open(file, 10_000);
        storage = database.createStorage(1, Runnable::run);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void appliesWritesInOrderAndCommitsThemOnClose() throws IOException {
        storage.put(Table.RECORDS, new byte[] {1}, new byte[] {10}, Storage.WriteCallback.NONE);
        storage.put(Table.RECORDS, new byte[] {1}, new byte[] {11}, Storage.WriteCallback.NONE);
        storage.put(Table.RECORDS, new byte[] {2}, new byte[] {20}, Storage.WriteCallback.NONE);
        storage.delete(Table.RECORDS, new byte[] {2});

        database.close();
        assertThat(putRecord(3, 30).join()).isFalse();

        database = SqliteDatabase.open(file);
        assertThat(file).isNotEmptyFile();
        assertThat(loadTable(1, Table.RECORDS)).isEqualTo(Map.of(1, 11));
    }

    @Test
    void separatesTablesNamespacesAndCopies() {
        assertThat(putRecord(1, 10).join()).isTrue();
        database.copyNamespace(1, 2).join();
        assertThat(putRecord(1, 11).join()).isTrue();

        assertThat(loadTable(1, Table.RECORDS)).isEqualTo(Map.of(1, 11));
        assertThat(loadTable(2, Table.RECORDS)).isEqualTo(Map.of(1, 10));
        assertThat(loadTable(3, Table.RECORDS)).isEmpty();
        assertThat(loadTable(1, Table.VERSIONS)).isEmpty();
    }

    /** Rows of varying sizes make SQLite move keys between pages, which leaves copies that secure_delete misses. */
    @Test
    void erasesEveryCopyOfKey() throws IOException {
        Random random = new Random(2);
        List<byte[]> keys = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            byte[] key = new byte[32];
            random.nextBytes(key);
            keys.add(key);
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            storage.put(Table.ROUTER_STATE, key, new byte[random.nextInt(1500)], durable::complete);
            assertThat(durable.join()).isTrue();
        }

        for (byte[] key : keys) {
            String keyText = DatabaseFiles.toText(key);
            assertThat(DatabaseFiles.readContents(file).contains(keyText)).isTrue();
            assertThat(eraseKey(key)).isTrue();
            assertThat(DatabaseFiles.readContents(file).contains(keyText)).isFalse();
        }
    }

    @Test
    void reportsErasureThatReaderBlocks() throws SQLException {
        assertThat(putRecord(1, 10).join()).isTrue();
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeQuery("SELECT * FROM entries").next()).isTrue();

            assertThat(eraseKey(new byte[1])).isFalse();
        }
        assertThat(eraseKey(new byte[1])).isTrue();
    }

    @Test
    void loadsEmptyKeyAndValue() {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        storage.put(Table.ROUTER_STATE, new byte[0], new byte[0], durable::complete);
        assertThat(durable.join()).isTrue();
        List<Integer> lengths = new ArrayList<>();

        storage.load(Table.ROUTER_STATE, (key, value) -> lengths.add(key.length + value.length));

        assertThat(lengths).containsExactly(0);
    }

    @Test
    void refusesWritesOverQueueLimitAndConfirmsNoneWhileDiskIsStalled() throws SQLException {
        List<CompletableFuture<Boolean>> writes;
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");

            writes = IntStream.range(0, 120).mapToObj(key -> putRecord(key, 0)).toList();

            assertThat(writes).noneMatch(write -> write.getNow(false)).anyMatch(CompletableFuture::isDone);
            assertThat(loadTable(1, Table.RECORDS)).isEmpty();
        }
        List<Integer> confirmedKeys = IntStream.range(0, 120)
                .filter(key -> writes.get(key).join())
                .boxed()
                .toList();
        assertThat(loadTable(1, Table.RECORDS)).containsOnlyKeys(confirmedKeys);
    }

    @Test
    void reportsFailedCommitAndRecovers() throws SQLException {
        // Like a full disk, this makes SQLite roll the transaction back by itself.
        WriteFault.executeSql(
                file,
                "CREATE TRIGGER failure BEFORE INSERT ON entries BEGIN SELECT RAISE(ROLLBACK, 'expected by this test'); END");
        assertThat(putRecord(1, 10).join()).isFalse();

        WriteFault.executeSql(file, "DROP TRIGGER failure");
        assertThat(putRecord(2, 20).join()).isTrue();
        assertThat(loadTable(1, Table.RECORDS)).isEqualTo(Map.of(2, 20));
    }

    @Test
    void repeatsTheLatestFailedChangeOfEachRowWithoutFurtherWrites() throws SQLException {
        putState(1, 10);
        putState(2, 20);
        assertThat(flushTable(Table.ROUTER_STATE)).isTrue();
        WriteFault fault = new WriteFault(file);
        putState(3, 30);
        storage.delete(Table.ROUTER_STATE, new byte[] {2});
        assertThat(eraseKey(new byte[] {1})).isFalse();
        putState(2, 21);
        putState(3, 31);
        assertThat(flushTable(Table.ROUTER_STATE)).isFalse();
        assertThat(flushTable(Table.RESTRICTIONS)).isTrue();
        assertThat(database.isFailingOrStalled()).isTrue();

        fault.close();

        LoopbackNetwork.waitUntil("a retry succeeds", () -> !database.isFailingOrStalled());
        assertThat(loadTable(1, Table.ROUTER_STATE)).isEqualTo(Map.of(2, 21, 3, 31));
    }

    @Test
    void repeatsFailedWriteOnClose() throws Exception {
        WriteFault fault = new WriteFault(file);
        putState(1, 10);
        assertThat(flushTable(Table.ROUTER_STATE)).isFalse();
        fault.close();

        database.close();

        database = SqliteDatabase.open(file);
        assertThat(loadTable(1, Table.ROUTER_STATE)).isEqualTo(Map.of(1, 10));
    }

    @Test
    void keepsDeletionsThatExceedTheQueueLimit() throws Exception {
        for (int key = 0; key < 120; key++) {
            assertThat(putRecord(key, 0).join()).isTrue();
        }
        // The callback occupies the writer's thread, so that the queue fills.
        CompletableFuture<Boolean> submitted = new CompletableFuture<>();
        storage.put(Table.ROUTER_STATE, new byte[1], new byte[1], durable -> {
            IntStream.range(0, 120).forEach(key -> storage.delete(Table.RECORDS, new byte[] {(byte) key}));
            submitted.complete(durable);
        });
        assertThat(submitted.join()).isTrue();

        database.close();

        database = SqliteDatabase.open(file);
        assertThat(loadTable(1, Table.RECORDS)).isEmpty();
    }

    @Test
    void fullBacklogDropsOnlyVersionsAndRecordDeletions() throws Exception {
        CompletableFuture<Boolean> submitted = new CompletableFuture<>();
        storage.put(Table.MEMBERSHIP, new byte[1], new byte[1], durable -> {
            for (int key = 0; key < WriteBacklog.MAX_ROW_COUNT + 100; key++) {
                storage.delete(Table.VERSIONS, new ByteWriter().writeLong(key).toByteArray());
            }
            storage.put(Table.VERSIONS, new byte[1], new byte[1], Storage.WriteCallback.NONE);
            putState(1, 10);
            submitted.complete(durable);
        });
        assertThat(submitted.join()).isTrue();

        database.close();

        database = SqliteDatabase.open(file);
        assertThat(loadTable(1, Table.VERSIONS)).isEmpty();
        assertThat(loadTable(1, Table.ROUTER_STATE)).isEqualTo(Map.of(1, 10));
    }

    @Test
    void completesErasureOnceTheBlockingReaderHasEnded() throws Exception {
        byte[] key = "a private key".getBytes(StandardCharsets.US_ASCII);
        storage.put(Table.ROUTER_STATE, key, new byte[1], Storage.WriteCallback.NONE);
        assertThat(flushTable(Table.ROUTER_STATE)).isTrue();
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeQuery("SELECT * FROM entries").next()).isTrue();
            assertThat(eraseKey(key)).isFalse();
            assertThat(database.isPurgeFailing()).isTrue();
        }

        LoopbackNetwork.waitUntil("the purge succeeds", () -> !database.isPurgeFailing());

        assertThat(DatabaseFiles.readContents(file).contains(DatabaseFiles.toText(key)))
                .isFalse();
    }

    @Test
    void reportsStalledCommit() {
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        database.addCommitListener(stallEnd::join);
        CompletableFuture<Boolean> write = putRecord(1, 10);
        try {
            LoopbackNetwork.waitUntil("the stall is reported", database::isFailingOrStalled);
        } finally {
            stallEnd.complete(null);
        }

        assertThat(write.join()).isTrue();
        assertThat(database.isFailingOrStalled()).as("between commits").isTrue();
        assertThat(putRecord(2, 10).join()).isTrue();
        assertThat(database.isFailingOrStalled()).as("after a prompt commit").isFalse();
    }

    @Test
    void syncsEveryCommitToWriteAheadLog() throws SQLException {
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeQuery("PRAGMA journal_mode").getString(1))
                    .isEqualTo("wal");
            assertThat(statement.executeQuery("PRAGMA synchronous").getInt(1))
                    .as("FULL")
                    .isEqualTo(2);
        }
    }

    @Test
    void refusesNewerSchemaAndForeignFile() throws Exception {
        WriteFault.executeSql(file, "PRAGMA user_version = " + (SqliteSchema.VERSION + 1));
        Path foreignFile = Files.writeString(file.resolveSibling("text.db"), "text".repeat(100));

        assertThatThrownBy(() -> SqliteDatabase.open(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("schema version is " + (SqliteSchema.VERSION + 1));
        assertThatThrownBy(() -> SqliteDatabase.open(foreignFile))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith("cannot open " + foreignFile);
    }

    private CompletableFuture<Boolean> putRecord(int key, int value) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        storage.put(Table.RECORDS, new byte[] {(byte) key}, new byte[] {(byte) value}, durable::complete);
        return durable;
    }

    private void putState(int key, int value) {
        storage.put(Table.ROUTER_STATE, new byte[] {(byte) key}, new byte[] {(byte) value}, Storage.WriteCallback.NONE);
    }

    private boolean flushTable(Table table) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        storage.flush(table, durable::complete);
        return durable.join();
    }

    private boolean eraseKey(byte[] key) {
        CompletableFuture<Boolean> erased = new CompletableFuture<>();
        storage.erase(Table.ROUTER_STATE, key, erased::complete);
        return erased.join();
    }

    private Map<Integer, Integer> loadTable(long namespace, Table table) {
        Map<Integer, Integer> entries = new HashMap<>();
        database.createStorage(namespace, Runnable::run)
                .load(table, (key, value) -> entries.put((int) key[0], (int) value[0]));
        return entries;
    }
}
