package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.junit.jupiter.api.Test;

class ClientTest {
    @Test
    void openingAndClosingWatchesQueuesOneTaskForAStalledLoop() {
        List<Runnable> tasks = new ArrayList<>();
        CallDispatcher dispatcher = new CallDispatcher(tasks::add);
        Client client = Client.open(dispatcher, new OperationMetrics(), () -> null, starter -> null, () -> {});
        tasks.clear();

        for (int index = 0; index < 10_000; index++) {
            client.watch(new RecordKey(index, 2, 3, 4), result -> {}).close();
        }

        assertThat(tasks).hasSize(1);
        dispatcher.close();
    }
}
