package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Reads the raw bytes of an open database, as text with one character per byte. */
public final class DatabaseFiles {
    private DatabaseFiles() {}

    /** Returns the contents of {@code file} and of its write-ahead log. */
    public static String readContents(Path file) throws IOException {
        return toText(Files.readAllBytes(file)) + toText(Files.readAllBytes(Path.of(file + "-wal")));
    }

    public static String toText(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    /** Makes the next start publish each record at once, as if it were due. No router may have {@code file} open. */
    public static void deleteSchedules(Path file) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement()) {
            statement.execute("DELETE FROM entries WHERE table_name = 'SCHEDULES'");
        }
    }

    /** Counts the schedules that can defer the router's record. No router may have {@code file} open. */
    public static int countSchedulesWithDueTime(Path file) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT COUNT(*) FROM entries WHERE table_name = 'SCHEDULES'"
                        + " AND hex(substr(value, -8)) != '7FFFFFFFFFFFFFFF'")) {
            return rows.getInt(1);
        }
    }

    /** Copies the rows that meet the SQL {@code condition}. No router may have either file open. */
    public static void copyRows(Path source, Path target, String condition) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + target);
                Statement statement = connection.createStatement()) {
            statement.execute("ATTACH '" + source + "' AS source");
            statement.execute("INSERT OR REPLACE INTO entries SELECT * FROM source.entries WHERE " + condition);
        }
    }
}
