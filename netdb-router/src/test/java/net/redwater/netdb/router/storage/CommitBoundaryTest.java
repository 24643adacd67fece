package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.LoopbackNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.sqlite.SQLiteConnection;

/** What belongs to one transaction, and to the time for which a writer counts as stalled. */
@Timeout(120)
class CommitBoundaryTest {
    @TempDir
    private Path directory;

    @Test
    void registrationSharesItsTransactionWithTheChangeCount() throws Exception {
        Path file = directory.resolve("state.db");
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            RollbackDetector detector = new RollbackDetector(database, 1, Runnable::run, directory);
            // The trigger fails the registration's transaction, which must not commit the count either.
            WriteFault.executeSql(
                    file,
                    "CREATE TRIGGER fail BEFORE INSERT ON entries WHEN NEW.table_name = 'ROUTER_STATE'"
                            + " BEGIN SELECT RAISE(ROLLBACK, 'expected by this test'); END");
            CompletableFuture<Boolean> durable = new CompletableFuture<>();

            // The checksum of a large value gives an idle writer the time to take a separate count.
            detector.put(Storage.Table.ROUTER_STATE, new byte[1], new byte[32 << 20], durable::complete);

            assertThat(durable.join()).isFalse();
            List<byte[]> counts = new ArrayList<>();
            database.createStorage(1, Runnable::run).load(Storage.Table.VERSIONS, (key, value) -> counts.add(value));
            assertThat(counts).isEmpty();
        }
    }

    @Test
    void stalledPurgeCountsAsAStall() throws Exception {
        Path file = directory.resolve("state.db");
        try (Connection connection = SqliteSchema.openConnection(file);
                Connection reader = SqliteSchema.openConnection(file);
                Statement statement = reader.createStatement()) {
            connection.unwrap(SQLiteConnection.class).setBusyTimeout(100_000);
            GroupCommitWriter writer = new GroupCommitWriter(file, connection, 1000);
            statement.execute("BEGIN");
            statement.executeQuery("SELECT count(*) FROM entries").close();
            try {
                writer.submit(
                        new Write("DELETE FROM entries", List.of(), Write.RetryPolicy.NEVER, true, durable -> {}));

                LoopbackNetwork.waitUntil("the stall is reported", writer::isFailingOrStalled);
            } finally {
                statement.execute("COMMIT");
                writer.close();
            }
        }
    }
}
