package net.redwater.netdb.router.storage;

import java.sql.SQLException;

/** Uses explicit statements: after a full disk SQLite rolls back by itself, which JDBC's commit state misses. */
final class Transactions {
    interface SqlAction {
        void execute() throws SQLException;
    }

    interface SqlExecutor {
        void executeSql(String sql) throws SQLException;
    }

    private Transactions() {}

    /** Commits all changes of {@code body} or none, and leaves no transaction open. */
    static void executeTransaction(SqlExecutor executor, SqlAction body) throws SQLException {
        try {
            executor.executeSql("BEGIN IMMEDIATE");
            body.execute();
            executor.executeSql("COMMIT");
        } catch (SQLException exception) {
            try {
                executor.executeSql("ROLLBACK");
            } catch (SQLException alreadyRolledBack) {
                exception.addSuppressed(alreadyRolledBack);
            }
            throw exception;
        }
    }
}
