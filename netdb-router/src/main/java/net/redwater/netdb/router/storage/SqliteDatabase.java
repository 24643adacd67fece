package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.storage.Write.RetryPolicy;

/** One SQLite file that holds the tables of any number of routers, each in its own namespace. Thread-safe. */
public final class SqliteDatabase implements AutoCloseable {
    private static final int DEFAULT_MAX_QUEUED_BYTES = 64 << 20;

    private static final String SELECT =
            "SELECT key, value FROM entries WHERE namespace = ? AND table_name = ? ORDER BY key";
    private static final String UPSERT =
            "INSERT INTO entries VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET value = excluded.value, checksum = excluded.checksum";
    private static final String DELETE = "DELETE FROM entries WHERE namespace = ? AND table_name = ? AND key = ?";
    private static final String COPY = "INSERT INTO entries SELECT ?, table_name, key, value, "
            + SqliteSchema.MISSING_CHECKSUM + " FROM entries WHERE namespace = ?";

    /** Changes nothing, and succeeds once all earlier writes have. */
    private static final String BARRIER = "DELETE FROM entries WHERE namespace = ? AND 0";

    private final Path file;
    private final Connection writeConnection;
    private final GroupCommitWriter writer;

    /** Separate from the writer's, so that a starting router never waits for an fsync. Guarded by this. */
    private final Connection readConnection;

    private SqliteDatabase(Path file, int maxQueuedBytes) throws SQLException {
        this.file = file;
        this.writeConnection = SqliteSchema.openConnection(file);
        try {
            this.readConnection = SqliteSchema.openConnection(file);
        } catch (SQLException exception) {
            writeConnection.close();
            throw exception;
        }
        this.writer = new GroupCommitWriter(file, writeConnection, maxQueuedBytes);
    }

    /** Opens or creates {@code file} with a write queue that suits a host of many routers. */
    public static SqliteDatabase open(Path file) throws IOException {
        return open(file, DEFAULT_MAX_QUEUED_BYTES);
    }

    /**
     * Opens or creates {@code file}.
     *
     * @param maxQueuedBytes writes fail while this much is waiting for the disk
     * @throws IOException if the file is not a database, or has a schema version that this release does not know
     */
    public static SqliteDatabase open(Path file, int maxQueuedBytes) throws IOException {
        try {
            return new SqliteDatabase(file, maxQueuedBytes);
        } catch (SQLException exception) {
            throw new IOException("cannot open " + file + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns one router's storage. {@code callbackExecutor} must run tasks in order on that router's thread. */
    public ErasableStorage createStorage(long namespace, Executor callbackExecutor) {
        return new NamespaceStorage(namespace, callbackExecutor);
    }

    /** Copies a namespace, as it is after all writes submitted so far, to an unused one. */
    public CompletableFuture<Void> copyNamespace(long sourceNamespace, long targetNamespace) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        writer.submit(
                new Write(COPY, List.of(targetNamespace, sourceNamespace), RetryPolicy.NEVER, false, result::complete));
        return result.thenAccept(durable -> {
            if (!durable) {
                throw new IllegalStateException(
                        "cannot copy namespace " + sourceNamespace + " to " + targetNamespace + " in " + file);
            }
        });
    }

    /** Drops a namespace's writes that no commit has taken yet, as a crash would. Their callbacks never run. */
    public void discardQueuedWrites(long namespace) {
        writer.discardWrites(write -> write.parameters().get(0).equals(namespace));
    }

    /** Completes any {@link ErasableStorage#erase} that a crash interrupted. Waits for the first attempt; a failed one is repeated. */
    public void purgeDeletedData() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        writer.submit(new Write(BARRIER, List.of(0L), RetryPolicy.NEVER, true, result::complete));
        result.join();
    }

    /** Returns whether the last commit failed, or the current or latest commit or purge took too long. */
    public boolean isFailingOrStalled() {
        return writer.isFailingOrStalled();
    }

    /** Returns whether the files may still contain erased entries, because the last attempt to remove them failed. */
    public boolean isPurgeFailing() {
        return writer.isPurgeFailing();
    }

    /** Commits the queued writes and closes the file. */
    @Override
    public void close() {
        // Not under this object's lock, which a commit listener needs in order to read.
        try (writeConnection;
                readConnection) {
            writer.close();
        } catch (SQLException exception) {
            throw new UncheckedIOException(
                    new IOException("cannot close " + file + ": " + exception.getMessage(), exception));
        }
    }

    /** Runs {@code submitter}, whose writes then share one transaction. It must not block or read. */
    void submitTogether(Runnable submitter) {
        writer.submitTogether(submitter);
    }

    /** {@code listener} runs on the writer's thread after each successful commit, before its callbacks. It must not throw. */
    void addCommitListener(Runnable listener) {
        writer.addCommitListener(listener);
    }

    private synchronized void loadTable(long namespace, Storage.Table table, BiConsumer<byte[], byte[]> entryConsumer) {
        try {
            if (SqliteSchema.isEmpty(readConnection)) {
                return;
            }
            try (PreparedStatement statement = readConnection.prepareStatement(SELECT)) {
                statement.setLong(1, namespace);
                statement.setString(2, table.name());
                try (ResultSet rows = statement.executeQuery()) {
                    while (rows.next()) {
                        entryConsumer.accept(rows.getBytes(1), rows.getBytes(2));
                    }
                }
            }
        } catch (SQLException exception) {
            throw new UncheckedIOException(
                    new IOException("cannot read " + file + ": " + exception.getMessage(), exception));
        }
    }

    private final class NamespaceStorage implements ErasableStorage {
        private final long namespace;
        private final Executor callbackExecutor;

        /** The sequence number of each table's last write. */
        private final Map<Table, Long> lastSequences = new ConcurrentHashMap<>();

        NamespaceStorage(long namespace, Executor callbackExecutor) {
            this.namespace = namespace;
            this.callbackExecutor = callbackExecutor;
        }

        @Override
        public void load(Table table, BiConsumer<byte[], byte[]> entryConsumer) {
            loadTable(namespace, table, entryConsumer);
        }

        @Override
        public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
            // A record that was not written is refused, and its publisher or another replica sends it again.
            RetryPolicy policy = table == Table.RECORDS ? RetryPolicy.NEVER : getRetryPolicy(table);
            if (table == Table.RECORDS) {
                // The rest of its batch and the write counter follow at once.
                writer.lingerBeforeCommit();
            }
            int checksum = RowChecksums.computeChecksum(namespace, table.name(), key, value);
            submitWrite(
                    table,
                    new Write(
                            UPSERT,
                            List.of(namespace, table.name(), key, value, checksum),
                            policy,
                            false,
                            createHandler(callback)));
        }

        @Override
        public void delete(Table table, byte[] key) {
            submitWrite(
                    table,
                    new Write(
                            DELETE,
                            List.of(namespace, table.name(), key),
                            getRetryPolicy(table),
                            false,
                            durable -> {}));
        }

        @Override
        public void erase(Table table, byte[] key, WriteCallback callback) {
            submitWrite(
                    table,
                    new Write(
                            DELETE,
                            List.of(namespace, table.name(), key),
                            RetryPolicy.ALWAYS,
                            true,
                            createHandler(callback)));
        }

        @Override
        public void flush(Table table, WriteCallback callback) {
            if (writer.isDurable(lastSequences.getOrDefault(table, 0L))) {
                callback.handleCompletion(true);
            } else {
                writer.submit(
                        new Write(BARRIER, List.of(namespace), RetryPolicy.NEVER, false, createHandler(callback)));
            }
        }

        private void submitWrite(Table table, Write write) {
            lastSequences.put(table, writer.submit(write));
        }

        /** The keys of two tables change with the traffic, so a long failure of the disk would fill the heap with them. */
        private static RetryPolicy getRetryPolicy(Table table) {
            return table == Table.RECORDS
                            || table == Table.RETIREMENTS
                            || table == Table.VERSIONS
                            || table == Table.SCHEDULES
                    ? RetryPolicy.WITHIN_LIMIT
                    : RetryPolicy.ALWAYS;
        }

        private Consumer<Boolean> createHandler(WriteCallback callback) {
            return durable -> callbackExecutor.execute(() -> callback.handleCompletion(durable));
        }
    }
}
