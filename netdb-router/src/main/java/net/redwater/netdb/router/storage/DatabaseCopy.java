package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import net.redwater.netdb.core.runtime.Storage;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** Copies a database as of one commit, also while another process writes it. */
public final class DatabaseCopy {
    private DatabaseCopy() {}

    /**
     * Durably copies the rows of {@code table}, or all rows if it is null, into the empty file {@code target}. The copy has the source's schema
     * version, so the release that wrote the source opens it, and it has no remains of deleted rows.
     */
    public static void copyRows(Path source, Path target, Storage.@Nullable Table table) throws IOException {
        SQLiteConfig config = new SQLiteConfig();
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.setTempStore(SQLiteConfig.TempStore.MEMORY);
        config.setOpenMode(SQLiteOpenMode.OPEN_URI);
        try {
            SqliteNativeLibrary.ensureLoaded(target.resolveSibling("."));
            try (Connection connection = config.createConnection("jdbc:sqlite:" + target.toUri());
                    PreparedStatement attachment = connection.prepareStatement("ATTACH ? AS source");
                    Statement statement = connection.createStatement()) {
                attachment.setString(1, source.toUri() + "?mode=ro");
                attachment.execute();
                connection.setAutoCommit(false);
                String definition =
                        queryValue(statement, "SELECT sql FROM source.sqlite_schema WHERE name = 'entries'");
                if (definition != null) {
                    statement.execute(definition);
                    statement.execute(
                            "PRAGMA main.user_version = " + queryValue(statement, "PRAGMA source.user_version"));
                    statement.execute("INSERT INTO main.entries SELECT * FROM source.entries"
                            + (table == null ? "" : " WHERE table_name = '" + table + "'"));
                }
                connection.commit();
            }
        } catch (SQLException exception) {
            throw new IOException("cannot copy " + source + ": " + exception.getMessage(), exception);
        }
    }

    private static @Nullable String queryValue(Statement statement, String query) throws SQLException {
        try (ResultSet rows = statement.executeQuery(query)) {
            return rows.next() ? rows.getString(1) : null;
        }
    }
}
