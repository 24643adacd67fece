package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WatchCloseCallbackTest {
    @Test
    void closeCallbackDoesNotRunOnTheThreadThatClosesTheRouter() {
        CallDispatcher dispatcher = new CallDispatcher(task -> {});
        Client client = Client.open(dispatcher, new OperationMetrics(), () -> null, starter -> null, () -> {});
        CompletableFuture<Thread> callbackThread = new CompletableFuture<>();
        var unused = client.watch(new RecordKey(1, 2, 3, 4), result -> {})
                .getCloseFuture()
                .thenRun(() -> callbackThread.complete(Thread.currentThread()));

        dispatcher.close();

        assertThat(callbackThread.join()).as("thread of the close callback").isNotSameAs(Thread.currentThread());
    }
}
