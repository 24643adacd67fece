package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;
import org.sqlite.Function;

/**
 * Verifies the rows of a database whose contents cannot be fetched again, since SQLite has no checksums. The table and its index each
 * hold a row's namespace, table name and key, so damage to one of those copies is repaired from the other.
 */
public final class RowChecksums {
    private static final Logger LOG = AsyncLogger.getLogger(RowChecksums.class);
    private static final String TABLE_COPY = "entries NOT INDEXED";
    private static final String INDEX_COPY = "entries INDEXED BY sqlite_autoindex_entries_1";
    private static final String CHECKSUM = "row_checksum(namespace, table_name, key, value)";

    private static final String LACKS_CHECKSUM = "checksum IS " + SqliteSchema.MISSING_CHECKSUM;
    private static final String IS_INTACT = "(" + LACKS_CHECKSUM + " OR checksum IS " + CHECKSUM + ")";

    /** A damaged copy of a row of which the other copy is damaged too. */
    private static final String IS_LOST =
            "NOT " + IS_INTACT + " AND NOT EXISTS (SELECT 1 FROM intact WHERE intact.checksum = entries.checksum)";

    /** One bit distinguishes a text from a blob. The checksum reads both alike, but a query for one does not match the other. */
    private static final String IS_DAMAGED = "(NOT " + IS_INTACT
            + " OR typeof(namespace) || typeof(table_name) || typeof(key) || typeof(value) != 'integertextblobblob')";

    private static final String TYPED_COLUMNS =
            "CAST(namespace AS INTEGER), CAST(table_name AS TEXT), CAST(key AS BLOB), CAST(value AS BLOB), checksum";

    /** Learns of each table that loses a row, before the row is deleted. */
    public interface LossListener {
        void handleLoss(long namespace, String tableName) throws IOException;
    }

    private RowChecksums() {}

    /** Repairs or deletes the damaged rows of {@code file}, which must not be open, and adds missing checksums. */
    public static void repairRows(Path file, LossListener listener) throws IOException {
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            if (!SqliteSchema.hasChecksums(connection)) {
                // The migration could not be written yet, so a missing checksum proves no damage.
                return;
            }
            Function.create(connection, "row_checksum", new ChecksumFunction());
            // The first check finds rows that the index lacks.
            if (hasRow(statement, "pragma_integrity_check", "integrity_check != 'ok'")
                    || hasRow(statement, TABLE_COPY, IS_DAMAGED)
                    || hasRow(statement, INDEX_COPY, IS_DAMAGED)) {
                LOG.warn("{} has damaged rows, and is rebuilt", file);
                rebuildTable(statement, listener);
            }
            if (hasRow(statement, TABLE_COPY, LACKS_CHECKSUM)) {
                addMissingChecksums(statement);
            }
        } catch (SQLException exception) {
            throw new IOException("cannot open " + file + ": " + exception.getMessage(), exception);
        }
    }

    static int computeChecksum(long namespace, String tableName, byte[] key, byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(
                new ByteWriter().writeLong(namespace).writeLong(key.length).toByteArray());
        checksum.update(tableName.getBytes(StandardCharsets.UTF_8));
        checksum.update(key);
        checksum.update(value);
        return (int) checksum.getValue();
    }

    private static void addMissingChecksums(Statement statement) throws SQLException {
        try {
            statement.execute("UPDATE entries SET checksum = " + CHECKSUM + " WHERE " + LACKS_CHECKSUM);
        } catch (SQLException exception) {
            if (!SqliteSchema.isWriteFailure(exception)) {
                throw exception;
            }
            LOG.warn("Missing checksums are left to the next start: {}", exception.getMessage());
        }
    }

    private static boolean hasRow(Statement statement, String source, String condition) throws SQLException {
        try (ResultSet rows = statement.executeQuery("SELECT 1 FROM " + source + " WHERE " + condition)) {
            return rows.next();
        }
    }

    /** A single deletion would fail where the index disagrees with the table, so all rows are replaced. */
    private static void rebuildTable(Statement statement, LossListener listener) throws SQLException, IOException {
        statement.execute("BEGIN IMMEDIATE");
        statement.execute(
                "CREATE TEMP TABLE intact (namespace, table_name, key, value, checksum, UNIQUE (namespace, table_name, key))");
        for (String source : List.of(TABLE_COPY, INDEX_COPY)) {
            statement.execute(
                    "INSERT OR IGNORE INTO intact SELECT " + TYPED_COLUMNS + " FROM " + source + " WHERE " + IS_INTACT);
        }
        try (ResultSet rows = statement.executeQuery(
                "SELECT namespace, table_name, count(*) FROM " + TABLE_COPY + " WHERE " + IS_LOST + " GROUP BY 1, 2")) {
            while (rows.next()) {
                LOG.error("Damaged rows of the table {} that are deleted: {}", rows.getString(2), rows.getLong(3));
                listener.handleLoss(rows.getLong(1), String.valueOf(rows.getString(2)));
            }
        }
        // The key of a restriction still shows that its service is private, so the row stays with an empty value.
        for (String source : List.of(TABLE_COPY, INDEX_COPY)) {
            statement.execute("INSERT OR IGNORE INTO intact SELECT namespace, table_name, key, x'', "
                    + SqliteSchema.MISSING_CHECKSUM + " FROM " + source + " WHERE table_name = '"
                    + Storage.Table.RESTRICTIONS + "' AND " + IS_LOST);
        }
        statement.execute("DELETE FROM entries");
        statement.execute("INSERT INTO entries SELECT * FROM intact");
        statement.execute("COMMIT");
    }

    private static final class ChecksumFunction extends Function {
        @Override
        protected void xFunc() throws SQLException {
            result(computeChecksum(value_long(0), String.valueOf(value_text(1)), readBlob(2), readBlob(3)));
        }

        /** The driver gives null for an empty one. */
        private byte[] readBlob(int index) throws SQLException {
            return Objects.requireNonNullElse(value_blob(index), new byte[0]);
        }
    }
}
