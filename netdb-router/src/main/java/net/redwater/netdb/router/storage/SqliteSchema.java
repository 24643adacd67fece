package net.redwater.netdb.router.storage;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import net.redwater.netdb.core.runtime.Storage;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Opens connections, and creates, migrates or verifies the file's schema. */
final class SqliteSchema {
    /** The checksum of a row that has not been given one yet, as an SQL literal. A damaged row header can yield NULL, but not this. */
    static final String MISSING_CHECKSUM = "'missing'";

    /** Also rises with the format of the rows, since an earlier release would delete them as damaged. Version 4 has rows with terms. */
    static final int VERSION = 4;

    /** From this version on, a checksum that is NULL is damage. */
    private static final int MIN_CHECKSUM_VERSION = 3;

    private static final int CHECKPOINT_BYTES = 4_096_000;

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

    private static final Set<Integer> WRITE_FAILURE_CODES = Set.of(
            SQLiteErrorCode.SQLITE_FULL.code,
            SQLiteErrorCode.SQLITE_IOERR.code,
            SQLiteErrorCode.SQLITE_CANTOPEN.code,
            SQLiteErrorCode.SQLITE_BUSY.code);

    private SqliteSchema() {}

    /**
     * Opens a connection whose commits return only after an fsync. Even a read needs the index of the write-ahead log. If its
     * {@code -shm} file cannot be allocated, as on a full disk, the index is kept in memory. Later connections of this process share
     * it, and other processes are locked out until the last one is closed. If the disk takes no writes, the schema stays as it is, and
     * {@link #migrateSchema} must precede any write.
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
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.enableFullSync(true); // On macOS a plain fsync leaves data in the drive's cache.
        config.setGetGeneratedKeys(false); // Otherwise the driver runs a query after each insert.
        config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true"); // Overwrites deleted rows.
        config.setTempStore(SQLiteConfig.TempStore.MEMORY); // VACUUM must not copy service keys to a temporary file.
        Connection connection = config.createConnection(url);
        try {
            int version = readVersion(connection);
            if (version < 0 || version > VERSION) {
                throw new SQLException("schema version is " + version + ", but this release supports version " + VERSION
                        + "; a newer release wrote the file, or its header is damaged");
            }
            limitLog(connection);
            try {
                migrateSchema(connection);
            } catch (SQLException exception) {
                if (!isWriteFailure(exception)) {
                    throw exception;
                }
                // Throws if the file has become unreadable, because its new write-ahead log has no index.
                readVersion(connection);
            }
            return connection;
        } catch (SQLException exception) {
            connection.close();
            throw exception;
        }
    }

    /** SQLite counts the log in pages, so small ones would make it checkpoint eight times as often. */
    private static void limitLog(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA wal_autocheckpoint = " + CHECKPOINT_BYTES / readPageBytes(statement));
        }
    }

    static int readPageBytes(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("PRAGMA page_size")) {
            row.next();
            return row.getInt(1);
        }
    }

    /** Creates or migrates the table. It writes nothing if the schema is current. */
    static void migrateSchema(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA journal_mode = WAL");
            int version = readVersion(connection);
            if (version == VERSION) {
                return;
            }
            Transactions.executeTransaction(statement::execute, () -> {
                if (version < MIN_CHECKSUM_VERSION) {
                    statement.execute(version == 1 ? "ALTER TABLE entries ADD COLUMN checksum INTEGER" : CREATE_TABLE);
                    // Records are verified by their signatures, and rewriting them could double the file.
                    statement.execute("UPDATE entries SET checksum = " + MISSING_CHECKSUM
                            + " WHERE checksum IS NULL AND table_name != '" + Storage.Table.RECORDS + "'");
                }
                statement.execute("PRAGMA user_version = " + VERSION);
            });
        }
    }

    /** Returns whether a write has failed for a reason that may pass, such as a full disk. */
    static boolean isWriteFailure(SQLException exception) {
        return WRITE_FAILURE_CODES.contains(exception.getErrorCode());
    }

    static boolean hasChecksums(Connection connection) throws SQLException {
        return readVersion(connection) >= MIN_CHECKSUM_VERSION;
    }

    /** Returns whether the file is new, and its table could not be created yet. */
    static boolean isEmpty(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT 1 FROM sqlite_schema")) {
            return !rows.next();
        }
    }

    private static int readVersion(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("PRAGMA user_version")) {
            return row.next() ? row.getInt(1) : 0;
        }
    }
}
