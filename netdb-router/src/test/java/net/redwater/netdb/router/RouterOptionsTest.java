package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.router.runtime.SystemClock;
import net.redwater.netdb.router.storage.MirroredRow;
import net.redwater.netdb.router.storage.SqliteDatabase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread is the loop, and no timer fires. */
@Timeout(60)
class RouterOptionsTest {
    private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
    private final CallDispatcher dispatcher = new CallDispatcher(loopTasks::add);
    private final List<Map<String, String>> publishedOptions = new ArrayList<>();
    private Consumer<OperationResult> lastPublishCallback;
    private SqliteDatabase database;
    private RouterOptions options;

    @BeforeEach
    void createOptions(@TempDir Path directory) throws IOException {
        database = SqliteDatabase.open(directory.resolve("state.db"));
        Environment environment = new Environment(
                SystemClock.INSTANCE,
                (delayMillis, task) -> Cancellable.NONE,
                new Random(1),
                new StandardCryptoSuite(),
                (destination, datagram) -> {},
                database.createStorage(0, loopTasks::add),
                new Metrics());
        MirroredRow mirror =
                new MirroredRow(database, 1, loopTasks::add, "options", directory.resolve("options.changes"));
        options = new RouterOptions(dispatcher, environment, mirror, (newOptions, callback) -> {
            publishedOptions.add(newOptions);
            lastPublishCallback = callback;
        });
    }

    @AfterEach
    void closeDatabase() {
        database.close();
        dispatcher.close();
    }

    @Test
    void concurrentChangesShareOneWriteAndOnePublish() throws InterruptedException {
        List<CompletableFuture<PublishResult>> calls = IntStream.rangeClosed(1, 1000)
                .mapToObj(index -> options.replace(Map.of("n", Integer.toString(index))))
                .toList();

        while (!publishedOptions.contains(Map.of("n", "1000"))) {
            loopTasks.take().run();
        }
        lastPublishCallback.accept(new OperationResult.Busy(1000));

        assertThat(publishedOptions).containsExactly(Map.of(), Map.of("n", "1"), Map.of("n", "1000"));
        assertThat(calls).allMatch(call -> call.join() instanceof Failure.Busy);
    }

    @Test
    void unpairedSurrogateIsRejectedInNamesAndValues() throws InterruptedException {
        for (Map<String, String> invalidOptions : List.of(Map.of("room-\ud83d", "open"), Map.of("room", "\ude00"))) {
            CompletableFuture<PublishResult> call = options.replace(invalidOptions);
            CompletableFuture<Map<String, String>> currentOptions = options.get();
            loopTasks.take().run();
            loopTasks.take().run();

            assertThat(currentOptions.join()).isEmpty();
            assertThat(call.join()).isInstanceOf(Failure.Rejected.class);
            assertThatThrownBy(() -> new ServiceRecord(List.of(), invalidOptions))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("unpaired surrogate");
        }
        ServiceRecord record = new ServiceRecord(List.of(), Map.of("room-\ud83d\ude00", "open"));
        assertThat(ServiceRecord.decodeStored(record.encode())).isEqualTo(record);
    }
}
