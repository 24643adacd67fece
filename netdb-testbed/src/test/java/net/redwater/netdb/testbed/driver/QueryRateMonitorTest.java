package net.redwater.netdb.testbed.driver;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;
import org.junit.jupiter.api.Test;

class QueryRateMonitorTest {
    private final Counter sentQueries = new Metrics().getCounter("queries", "");
    private long nowMillis;
    private final QueryRateMonitor monitor = new QueryRateMonitor(7, sentQueries, () -> nowMillis, () -> true);

    @Test
    void firstQueryAboveTheRateFailsTheRun() {
        sendQueries(300);
        nowMillis = 10_000;
        sendQueries(300);
        nowMillis = 19_999;

        assertThatThrownBy(() -> sendQueries(1))
                .hasMessageContaining("router 7 has sent 301 membership queries in 10 s");
    }

    private void sendQueries(int count) {
        for (int index = 0; index < count; index++) {
            sentQueries.increment();
            monitor.checkRate();
        }
    }
}
