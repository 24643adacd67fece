package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/** Gives a router's databases small pages, because a commit writes every changed page whole, and twice (journal/local-storage.md). */
public final class PageSize {
    static final int BYTES = 512;

    private static final Logger LOG = AsyncLogger.getLogger(PageSize.class);

    private PageSize() {}

    /** Rewrites {@code file}, which must not be open, in one transaction if its pages have another size. A full disk postpones that. */
    public static void convertFile(Path file) throws IOException {
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            if (SqliteSchema.readPageBytes(statement) != BYTES) {
                rewritePages(file, statement);
            }
        } catch (SQLException exception) {
            throw new IOException("cannot open " + file + ": " + exception.getMessage(), exception);
        }
    }

    private static void rewritePages(Path file, Statement statement) throws SQLException {
        try {
            // A write-ahead log fixes the page size. The next connection restores the log.
            statement.execute("PRAGMA journal_mode = DELETE");
            statement.execute("PRAGMA page_size = " + BYTES);
            statement.execute("VACUUM");
        } catch (SQLException exception) {
            if (!SqliteSchema.isWriteFailure(exception)) {
                throw exception;
            }
            LOG.info("{} keeps its page size until the next start: {}", file, exception.getMessage());
        }
    }
}
