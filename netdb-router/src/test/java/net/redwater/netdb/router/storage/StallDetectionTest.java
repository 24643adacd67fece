package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import net.redwater.netdb.router.LoopbackNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A writer reports a disk that is too slow, wherever it waits for it and also between two commits. */
@Timeout(120)
class StallDetectionTest {
    /** Longer than the writer's threshold of 5 s. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(6);

    private final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    private Connection connection;
    private GroupCommitWriter writer;

    @AfterEach
    void closeWriter() throws SQLException {
        stallEnd.complete(true);
        writer.close();
        connection.close();
    }

    /** Otherwise health alternates on a disk whose every commit is slow, and never fails for the 5 minutes of its alert. */
    @Test
    void slowCommitIsStillReportedWhenItEnds(@TempDir Path directory) throws SQLException {
        openWriter(directory, "prepareStatement");
        CompletableFuture<Boolean> stallReported = new CompletableFuture<>();

        submitWrite(false, durable -> stallReported.complete(writer.isFailingOrStalled()));
        LoopbackNetwork.waitUntil("the stall is reported", writer::isFailingOrStalled);
        stallEnd.complete(true);

        assertThat(stallReported.join())
                .as("stall reported after a slow commit")
                .isTrue();
    }

    @Test
    void stalledPurgeIsReported(@TempDir Path directory) throws Exception {
        openWriter(directory, "createStatement");

        submitWrite(true, durable -> {});
        stallStart.join();
        Thread.sleep(STALL_DURATION.toMillis());

        assertThat(writer.isFailingOrStalled())
                .as("stall reported during a purge")
                .isTrue();
    }

    /** The connection's method {@code stalledMethodName} blocks until {@link #stallEnd} completes. */
    private void openWriter(Path directory, String stalledMethodName) throws SQLException {
        Path file = directory.resolve("state.db");
        connection = SqliteSchema.openConnection(file);
        Connection stallingConnection = (Connection) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Connection.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals(stalledMethodName)) {
                        stallStart.complete(true);
                        stallEnd.join();
                    }
                    return method.invoke(connection, arguments);
                });
        writer = new GroupCommitWriter(file, stallingConnection, Integer.MAX_VALUE);
    }

    private void submitWrite(boolean purging, Consumer<Boolean> completionHandler) {
        writer.submit(new Write("DELETE FROM entries", List.of(), Write.RetryPolicy.NEVER, purging, completionHandler));
    }
}
