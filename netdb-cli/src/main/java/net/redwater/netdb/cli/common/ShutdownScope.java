package net.redwater.netdb.cli.common;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import net.redwater.netdb.router.runtime.AsyncLogger;

/** Closes resources in reverse order when a command ends, or earlier if the process gets SIGTERM, SIGINT or SIGHUP. */
public final class ShutdownScope implements AutoCloseable {
    /** Acquires a resource. */
    public interface ResourceFactory<T extends AutoCloseable> {
        T create() throws IOException;
    }

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Thread shutdownHook = new Thread(this::closeResources, "netdb-shutdown");
    private boolean closed;

    public ShutdownScope() {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Acquires a resource. A signal that arrives meanwhile waits, so the resource is closed in any case. */
    public synchronized <T extends AutoCloseable> T openResource(ResourceFactory<T> factory) throws IOException {
        if (closed) {
            throw new IOException("the process is shutting down");
        }
        T resource = factory.create();
        resources.push(resource);
        return resource;
    }

    /** Blocks until a signal ends the process. */
    public void awaitShutdown() throws InterruptedException {
        Thread.currentThread().join();
    }

    @Override
    public void close() throws InterruptedException {
        closeResources();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            // The command failed only because the hook closed its resources, which is not an error to report.
            awaitShutdown();
        }
    }

    private synchronized void closeResources() {
        closed = true;
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception exception) {
                AsyncLogger.getLogger(ShutdownScope.class).error("Cleanup failed", exception);
                AsyncLogger.flushMessages();
            }
        }
    }
}
