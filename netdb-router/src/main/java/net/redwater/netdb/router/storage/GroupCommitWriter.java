package net.redwater.netdb.router.storage;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import net.redwater.netdb.router.runtime.AsyncLogger;
import net.redwater.netdb.router.runtime.SystemClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Applies writes in order on its own thread. All that queue up during one commit share the next transaction, so a
 * slow disk raises latency but hardly lowers throughput.
 *
 * <p>A write that fails, or finds the queue full, is reported as not durable. Subject to its {@link Write.RetryPolicy}, it then
 * joins every following transaction until one commits, so no later write becomes durable without it.
 */
final class GroupCommitWriter {
    private static final Logger LOG = AsyncLogger.getLogger(GroupCommitWriter.class);
    private static final Duration ERROR_LOG_INTERVAL = Duration.ofMinutes(1);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    /** Longer, because a purge rewrites the whole database. */
    private static final Duration PURGE_RETRY_INTERVAL = Duration.ofSeconds(5);

    /** A call may have to wait for two commits, so longer ones exceed its 10 s. */
    private static final Duration STALL_THRESHOLD = Duration.ofSeconds(5);

    /** How long a stall is reported after its end, unless a prompt commit follows. A slow disk must not look healthy between commits. */
    private static final Duration STALL_REPORT_DURATION = Duration.ofSeconds(30);

    private static final Duration LINGER_DURATION = Duration.ofMillis(1);

    /** The writes up to {@code sequence} that have had no attempt yet. */
    private record Batch(List<Write> writes, long sequence, boolean last) {}

    private final Path file;
    private final Connection connection;
    private final int maxQueuedBytes;
    private final CompletableFuture<Void> termination;
    private final List<Runnable> commitListeners = new CopyOnWriteArrayList<>();

    /** Used only by the writer's thread, and closed with the connection. */
    private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

    // Guarded by this. A transaction consists of the failed writes, the queue and the refused writes, in that order.
    private final List<Write> queue = new ArrayList<>();
    private final WriteBacklog refusedWrites = new WriteBacklog();
    private int queuedBytes;
    private boolean closed;
    private long submittedSequence;
    private long durableSequence;
    private long droppedWriteCount;
    private boolean lastCommitFailed;
    private long lingerEndNanos = System.nanoTime();

    /** When the commit or purge in progress began. */
    private OptionalLong workStartNanos = OptionalLong.empty();

    private long stallReportEndNanos = System.nanoTime();

    // Used only by the writer's thread.
    private final WriteBacklog failedWrites = new WriteBacklog();
    private @Nullable DeletedDataPurge pendingPurge;
    private long nextPurgeTimeNanos;
    private boolean schemaMigrated;

    private volatile boolean lastPurgeFailed;

    /** A full disk fails thousands of commits a second, and logging each would fill it further. */
    private long nextLogTimeNanos = System.nanoTime();

    GroupCommitWriter(Path file, Connection connection, int maxQueuedBytes) {
        this.file = file;
        this.connection = connection;
        this.maxQueuedBytes = maxQueuedBytes;
        this.termination = CompletableFuture.runAsync(
                this::commitUntilClosed, task -> new Thread(task, "netdb-storage-" + file.getFileName()).start());
    }

    /** Queues {@code write}, or fails it at once if the queue is full or closed. Returns its sequence number without waiting. */
    long submit(Write write) {
        long sequence;
        boolean queued;
        synchronized (this) {
            sequence = ++submittedSequence;
            queued = offerWrite(write);
        }
        if (!queued) {
            write.completionHandler().accept(false);
        }
        return sequence;
    }

    /** Runs {@code submitter}, whose writes then share one transaction. It must not block. */
    synchronized void submitTogether(Runnable submitter) {
        submitter.run();
    }

    /** Lets the writes of the next millisecond join a transaction that would start with the next write. */
    synchronized void lingerBeforeCommit() {
        if (queue.isEmpty()) {
            lingerEndNanos = System.nanoTime() + LINGER_DURATION.toNanos();
        }
    }

    void addCommitListener(Runnable listener) {
        commitListeners.add(listener);
    }

    synchronized boolean isDurable(long sequence) {
        return sequence <= durableSequence;
    }

    synchronized boolean isFailingOrStalled() {
        long nowNanos = System.nanoTime();
        return lastCommitFailed || isWorkStalled(nowNanos) || nowNanos - stallReportEndNanos < 0;
    }

    private synchronized boolean isWorkStalled(long nowNanos) {
        return workStartNanos.isPresent() && nowNanos - workStartNanos.getAsLong() > STALL_THRESHOLD.toNanos();
    }

    boolean isPurgeFailing() {
        return lastPurgeFailed;
    }

    synchronized void discardWrites(Predicate<Write> condition) {
        queue.removeIf(condition);
        refusedWrites.getWrites().removeIf(condition);
        queuedBytes = queue.stream().mapToInt(Write::estimateBytes).sum();
    }

    /** Refuses further writes and waits until the others have had a last attempt. */
    void close() {
        synchronized (this) {
            closed = true;
            notifyAll();
        }
        termination.join();
    }

    private synchronized boolean offerWrite(Write write) {
        if (closed) {
            return false;
        }
        notifyAll();
        if (queuedBytes >= maxQueuedBytes || !refusedWrites.getWrites().isEmpty()) {
            retainWrite(refusedWrites, write);
            return false;
        }
        queue.add(write);
        queuedBytes += write.estimateBytes();
        return true;
    }

    private synchronized void retainWrite(WriteBacklog backlog, Write write) {
        if (!backlog.offerWrite(write)) {
            droppedWriteCount++;
        }
    }

    /** Waits for a new write, the time of a retry or the closing. The batch may be empty. */
    private synchronized Batch takeBatch() {
        boolean retrying = lastCommitFailed || pendingPurge != null;
        try {
            while (queue.isEmpty() && refusedWrites.getWrites().isEmpty() && !closed) {
                wait(retrying ? RETRY_INTERVAL.toMillis() : 0);
                if (retrying) {
                    break;
                }
            }
            while (lingerEndNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, lingerEndNanos - System.nanoTime());
            }
        } catch (InterruptedException exception) {
            closed = true;
        }
        List<Write> writes = new ArrayList<>(queue);
        writes.addAll(refusedWrites.getWrites());
        queue.clear();
        refusedWrites.getWrites().clear();
        queuedBytes = 0;
        startWork();
        return new Batch(writes, submittedSequence, closed);
    }

    private void commitUntilClosed() {
        CommitPacer pacer = new CommitPacer(SystemClock.INSTANCE.getMonotonicMillis());
        boolean finished = false;
        while (!finished) {
            Batch batch = takeBatch();
            completeBatch(batch);
            finished = batch.last();
            LockSupport.parkNanos(
                    TimeUnit.MILLISECONDS.toNanos(pacer.recordCommit(SystemClock.INSTANCE.getMonotonicMillis())));
        }
        if (!failedWrites.getWrites().isEmpty()) {
            LOG.error(
                    "{} changes are lost, because {} could not be written before it was closed",
                    failedWrites.getWrites().size(),
                    file);
        }
    }

    private void completeBatch(Batch batch) {
        List<Write> writes = new ArrayList<>(failedWrites.getWrites());
        writes.addAll(batch.writes());
        boolean durable = writes.isEmpty() || tryExecute(() -> commitBatch(writes));
        if (durable) {
            failedWrites.getWrites().clear();
            commitListeners.forEach(Runnable::run);
        } else {
            batch.writes().forEach(write -> retainWrite(failedWrites, write));
        }
        long lostWriteCount = recordCommit(batch, durable);
        if (lostWriteCount > 0) {
            LOG.error(
                    "{} changes of versions or deletions of expired records were not written to {}, because over {} were waiting",
                    lostWriteCount,
                    file,
                    WriteBacklog.MAX_ROW_COUNT);
        }
        List<Write> purgingWrites = new ArrayList<>(0);
        for (Write write : writes) {
            if (write.purging()) {
                purgingWrites.add(write);
            } else {
                write.completionHandler().accept(durable);
            }
        }
        if (!purgingWrites.isEmpty()) {
            pendingPurge = new DeletedDataPurge();
            nextPurgeTimeNanos = System.nanoTime();
        }
        if (durable && pendingPurge != null && (batch.last() || System.nanoTime() - nextPurgeTimeNanos >= 0)) {
            executePurge(pendingPurge);
        }
        purgingWrites.forEach(write -> write.completionHandler().accept(pendingPurge == null));
    }

    /** After a successful commit, returns how many writes were dropped since the previous one. */
    private synchronized long recordCommit(Batch batch, boolean durable) {
        endWork();
        lastCommitFailed = !durable;
        if (!durable) {
            return 0;
        }
        durableSequence = batch.sequence();
        long lostWriteCount = droppedWriteCount;
        droppedWriteCount = 0;
        return lostWriteCount;
    }

    private void executePurge(DeletedDataPurge purge) {
        startWork();
        lastPurgeFailed = !tryExecute(() -> purge.execute(connection));
        endWork();
        pendingPurge = lastPurgeFailed ? purge : null;
        nextPurgeTimeNanos = System.nanoTime() + PURGE_RETRY_INTERVAL.toNanos();
    }

    private synchronized void startWork() {
        workStartNanos = OptionalLong.of(System.nanoTime());
    }

    private synchronized void endWork() {
        long nowNanos = System.nanoTime();
        stallReportEndNanos = nowNanos + (isWorkStalled(nowNanos) ? STALL_REPORT_DURATION.toNanos() : 0);
        workStartNanos = OptionalLong.empty();
    }

    private boolean tryExecute(Transactions.SqlAction action) {
        try {
            action.execute();
            return true;
        } catch (SQLException exception) {
            if (System.nanoTime() - nextLogTimeNanos >= 0) {
                nextLogTimeNanos = System.nanoTime() + ERROR_LOG_INTERVAL.toNanos();
                LOG.error("Cannot write to {}: {}", file, exception.getMessage());
            }
            return false;
        }
    }

    private void commitBatch(List<Write> batch) throws SQLException {
        if (!schemaMigrated) {
            SqliteSchema.migrateSchema(connection);
            schemaMigrated = true;
        }
        if (batch.size() == 1) {
            executeStatement(batch.get(0).sql(), batch.get(0).parameters());
            return;
        }
        Transactions.executeTransaction(sql -> executeStatement(sql, List.of()), () -> {
            for (Write write : batch) {
                executeStatement(write.sql(), write.parameters());
            }
        });
    }

    private void executeStatement(String sql, List<Object> parameters) throws SQLException {
        PreparedStatement statement = statementsBySql.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statementsBySql.put(sql, statement);
        }
        try {
            for (int index = 0; index < parameters.size(); index++) {
                statement.setObject(index + 1, parameters.get(index));
            }
            statement.executeUpdate();
            // A parameter may be a service key, which must not stay in memory after its deletion.
            statement.clearParameters();
        } catch (SQLException exception) {
            // The driver invalidates a statement that has failed.
            statementsBySql.remove(sql);
            statement.close();
            throw exception;
        }
    }
}
