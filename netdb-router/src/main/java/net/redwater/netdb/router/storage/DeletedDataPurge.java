package net.redwater.netdb.router.storage;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.sqlite.SQLiteConnection;

/**
 * Removes all copies of the rows deleted so far from a database's files. {@code secure_delete} misses those in the write-ahead
 * log, and those that remain in a page after their row was moved to another page.
 */
final class DeletedDataPurge {
    private boolean vacuumed;

    /**
     * Runs the purge, or resumes it after a failure. While another process reads the database, a repetition neither waits for it,
     * which would delay all writes, nor appends another copy of the database to the log.
     */
    void execute(Connection connection) throws SQLException {
        SQLiteConnection sqliteConnection = connection.unwrap(SQLiteConnection.class);
        int busyTimeoutMillis = sqliteConnection.getBusyTimeout();
        try (Statement statement = connection.createStatement()) {
            if (vacuumed) {
                sqliteConnection.setBusyTimeout(0);
            } else {
                statement.execute("VACUUM");
                vacuumed = true;
            }
            try (ResultSet row = statement.executeQuery("PRAGMA wal_checkpoint(TRUNCATE)")) {
                if (!row.next() || row.getInt("busy") != 0) {
                    throw new SQLException("another process is reading the write-ahead log, so it cannot be truncated");
                }
            }
        } finally {
            sqliteConnection.setBusyTimeout(busyTimeoutMillis);
        }
    }
}
