package net.redwater.netdb.cli.api;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Pipelines GET requests over as many connections as they need. One thread may send while another reads the responses, which it must do
 * in the order of the requests.
 */
final class ApiPipeline implements Closeable {
    /** The router closes a connection that has more. */
    private static final int MAX_REQUESTS_PER_CONNECTION = 16;

    /** Half of the time after which the router closes an idle connection. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Supplier<ApiConnection> connectionFactory;

    // Guarded by this.
    private final List<PipelinedConnection> connections = new ArrayList<>();
    private int nextIndex;

    /** The response to one request. */
    interface PendingResponse {
        byte[] readBody() throws IOException;
    }

    private static final class PipelinedConnection {
        final ApiConnection connection;
        int pendingCount = 1;
        long lastRequestNanos = System.nanoTime();

        PipelinedConnection(ApiConnection connection) {
            this.connection = connection;
        }

        boolean isStale(long nowNanos) {
            return nowNanos - lastRequestNanos > MAX_IDLE_NANOS;
        }
    }

    ApiPipeline(Supplier<ApiConnection> connectionFactory) {
        this.connectionFactory = connectionFactory;
    }

    PendingResponse sendRequest(String path) throws IOException {
        PipelinedConnection selected = selectConnection();
        selected.connection.writeRequest("GET", path, null);
        return () -> {
            try (InputStream body = selected.connection.readResponse()) {
                return body.readAllBytes();
            } finally {
                synchronized (this) {
                    selected.pendingCount--;
                }
            }
        };
    }

    @Override
    public synchronized void close() throws IOException {
        for (PipelinedConnection pipelined : connections) {
            pipelined.connection.close();
        }
    }

    private synchronized PipelinedConnection selectConnection() throws IOException {
        long nowNanos = System.nanoTime();
        for (int count = connections.size(); count > 0; count--) {
            nextIndex %= connections.size();
            PipelinedConnection candidate = connections.get(nextIndex);
            if (candidate.isStale(nowNanos) && candidate.pendingCount == 0) {
                connections.remove(nextIndex).connection.close();
            } else if (candidate.isStale(nowNanos) || candidate.pendingCount == MAX_REQUESTS_PER_CONNECTION) {
                nextIndex++;
            } else {
                candidate.pendingCount++;
                candidate.lastRequestNanos = nowNanos;
                return candidate;
            }
        }
        PipelinedConnection added = new PipelinedConnection(connectionFactory.get());
        connections.add(added);
        return added;
    }
}
