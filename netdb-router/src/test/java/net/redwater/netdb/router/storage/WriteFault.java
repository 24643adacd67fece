package net.redwater.netdb.router.storage;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Fails every change of a row in an open database until it is closed. Like a full disk, it makes SQLite roll back by itself. */
public final class WriteFault implements AutoCloseable {
    private static final List<String> OPERATIONS = List.of("INSERT", "DELETE");

    private final Path file;

    public WriteFault(Path file) throws SQLException {
        this.file = file;
        for (String operation : OPERATIONS) {
            executeSql(
                    file,
                    "CREATE TRIGGER fail_" + operation + " BEFORE " + operation
                            + " ON entries BEGIN SELECT RAISE(ROLLBACK, 'expected by this test'); END");
        }
    }

    public static void executeSql(Path file, String sql) throws SQLException {
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA busy_timeout = 60000");
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        for (String operation : OPERATIONS) {
            executeSql(file, "DROP TRIGGER fail_" + operation);
        }
    }
}
