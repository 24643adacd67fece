package net.redwater.netdb.router.storage;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Opens connections, and creates, migrates or verifies the file's schema. */
final class SqliteSchema {
    private static final int VERSION = 2;

    private static final String CREATE_TABLE = """
            CREATE TABLE IF NOT EXISTS entries (
              namespace INTEGER NOT NULL,
              table_name TEXT NOT NULL,
              key BLOB NOT NULL,
              value BLOB NOT NULL,
              checksum INTEGER,
              PRIMARY KEY (namespace, table_name, key))""";

    private static final Set<SQLiteErrorCode> ALLOCATION_ERRORS = Set.of(
            SQLiteErrorCode.SQLITE_IOERR_SHMSIZE,
            SQLiteErrorCode.SQLITE_IOERR_SHMOPEN,
            SQLiteErrorCode.SQLITE_CANTOPEN);

    private SqliteSchema() {}

    /**
     * Opens a connection whose commits return only after an fsync. Even a read needs the index of the write-ahead log. If its
     * {@code -shm} file cannot be allocated, as on a full disk, the index is kept in memory. Later connections of this process share
     * it, and other processes are locked out until the last one is closed.
     */
    static Connection openConnection(Path file) throws SQLException {
        SqliteNativeLibrary.ensureLoaded(file.resolveSibling("."));
        String url = "jdbc:sqlite:" + file.toUri();
        try {
            return openConnection(url);
        } catch (SQLiteException exception) {
            if (!ALLOCATION_ERRORS.contains(exception.getResultCode())) {
                throw exception;
            }
            return openConnection(url + "?vfs=unix-excl");
        }
    }

    private static Connection openConnection(String url) throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.WAL);
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.enableFullSync(true); // On macOS a plain fsync leaves data in the drive's cache.
        config.setGetGeneratedKeys(false); // Otherwise the driver runs a query after each insert.
        config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true"); // Overwrites deleted rows.
        config.setTempStore(SQLiteConfig.TempStore.MEMORY); // VACUUM must not copy service keys to a temporary file.
        Connection connection = config.createConnection(url);
        try (Statement statement = connection.createStatement()) {
            int version = readVersion(statement);
            if (version == 0 || version == 1) {
                statement.execute("BEGIN IMMEDIATE");
                statement.execute(version == 0 ? CREATE_TABLE : "ALTER TABLE entries ADD COLUMN checksum INTEGER");
                statement.execute("PRAGMA user_version = " + VERSION);
                statement.execute("COMMIT");
            } else if (version != VERSION) {
                throw new SQLException("schema version is " + version + ", but this release supports version " + VERSION
                        + "; a newer release wrote the file, or its header is damaged");
            }
            return connection;
        } catch (SQLException exception) {
            connection.close();
            throw exception;
        }
    }

    private static int readVersion(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("PRAGMA user_version")) {
            return row.next() ? row.getInt(1) : 0;
        }
    }
}
