package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The schema is migrated in one transaction, and the checksums are written in another. These files are between the two. */
class UnfinishedMigrationTest {
    @TempDir
    private Path directory;

    @Test
    void rowsAreCheckedAlthoughTheirChecksumsCannotBeWritten() throws SQLException {
        Path file = createVersion1File();
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            // Like a full disk, another connection's lock fails every write, and no read.
            statement.execute("BEGIN IMMEDIATE");

            Throwable exception = catchThrowable(() -> RowChecksums.repairRows(file, (namespace, tableName) -> {}));

            assertThat(exception).as("exception of the check of the rows").isNull();
        }
    }

    @Test
    void rowsThatAnEarlierBuildMigratedWithoutChecksumsAreKept() throws IOException, SQLException {
        Path file = createVersion1File();
        executeStatements(file, "ALTER TABLE entries ADD COLUMN checksum INTEGER", "PRAGMA user_version = 2");

        RowChecksums.repairRows(file, (namespace, tableName) -> {});

        assertThat(loadValues(file)).as("values after the check of the rows").containsExactly("a", "b");
    }

    /** Releases of schema version 3 delete retirements with a term as damaged, so they must refuse the file (bug 710). */
    @Test
    void fileOfVersion3GetsAHigherVersionAndKeepsItsDamageDetectable() throws IOException, SQLException {
        Path file = createVersion1File();
        RowChecksums.repairRows(file, (namespace, tableName) -> {});
        executeStatements(
                file, "PRAGMA user_version = 3", "UPDATE entries SET checksum = NULL, value = x'63' WHERE key = x'02'");

        RowChecksums.repairRows(file, (namespace, tableName) -> {});

        assertThat(loadValues(file)).containsExactly("a");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("PRAGMA user_version")) {
            assertThat(row.getInt(1)).isGreaterThan(3);
        }
    }

    private static List<String> loadValues(Path file) throws IOException {
        List<String> values = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            database.createStorage(0, Runnable::run)
                    .load(Storage.Table.ROUTER_STATE, (key, value) -> values.add(DatabaseFiles.toText(value)));
        }
        return values;
    }

    private Path createVersion1File() throws SQLException {
        Path file = directory.resolve("state.db");
        SqliteSchema.openConnection(file).close();
        executeStatements(
                file,
                "ALTER TABLE entries DROP COLUMN checksum",
                "PRAGMA user_version = 1",
                "INSERT INTO entries VALUES (0, 'ROUTER_STATE', x'01', x'61'), (0, 'ROUTER_STATE', x'02', x'62')");
        return file;
    }

    private static void executeStatements(Path file, String... sqlStatements) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement()) {
            for (String sql : sqlStatements) {
                statement.execute(sql);
            }
        }
    }
}
