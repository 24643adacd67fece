package net.redwater.netdb.router.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * Passes messages to the application's SLF4J backend on a thread of its own, since any backend can block on its output. While the
 * queue is full, the oldest messages are dropped and counted.
 */
public final class AsyncLogger extends LegacyAbstractLogger {
    static final int MAX_QUEUED_MESSAGE_COUNT = 1024;

    private static final long serialVersionUID = 1;
    private static final long FLUSH_TIMEOUT_MILLIS = 1000;
    private static final AtomicLong DROPPED_COUNT = new AtomicLong();
    private static final ThreadPoolExecutor WRITER = createWriter();

    private final transient Logger backend;

    AsyncLogger(Logger backend) {
        this.backend = backend;
        name = backend.getName();
    }

    public static Logger getLogger(Class<?> source) {
        return new AsyncLogger(LoggerFactory.getLogger(source));
    }

    /** Waits until the messages so far are written, but at most 1 s. */
    public static void flushMessages() {
        CountDownLatch written = new CountDownLatch(1);
        WRITER.execute(written::countDown);
        try {
            var unused = written.await(FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public boolean isTraceEnabled() {
        return backend.isTraceEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
        return backend.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
        return backend.isInfoEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
        return backend.isWarnEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
        return backend.isErrorEnabled();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level,
            @Nullable Marker marker,
            String pattern,
            Object @Nullable [] arguments,
            @Nullable Throwable cause) {
        // Formatted now, because the arguments may belong to the caller's thread.
        String message = MessageFormatter.basicArrayFormat(pattern, arguments);
        WRITER.execute(() -> {
            long droppedCount = DROPPED_COUNT.getAndSet(0);
            if (droppedCount > 0) {
                backend.warn("Dropped {} messages while the log was blocked", droppedCount);
            }
            backend.atLevel(level).setCause(cause).log(message);
        });
    }

    private static ThreadPoolExecutor createWriter() {
        ThreadPoolExecutor writer = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGE_COUNT),
                new DefaultThreadFactory("netdb-log", true),
                (task, executor) -> {
                    while (!executor.getQueue().offer(task)) {
                        if (executor.getQueue().poll() != null) {
                            DROPPED_COUNT.incrementAndGet();
                        }
                    }
                });
        writer.prestartAllCoreThreads();
        return writer;
    }
}
