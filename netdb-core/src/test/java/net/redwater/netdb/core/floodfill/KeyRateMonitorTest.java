package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.routing.RoutingKey;
import org.junit.jupiter.api.Test;

class KeyRateMonitorTest {
    private static final RoutingKey HOT_KEY = new RoutingKey(0, 0);
    private final KeyRateMonitor monitor = new KeyRateMonitor(200);

    @Test
    void reportsOnlyTheKeyAboveTheRate() {
        for (int index = 0; index < 100; index++) {
            assertThat(monitor.recordQuery(HOT_KEY, index)).isFalse();
            for (int position = 1; position <= 10; position++) {
                assertThat(monitor.recordQuery(new RoutingKey(position, index), index))
                        .isFalse();
            }
        }
        assertThat(monitor.recordQuery(HOT_KEY, 499)).isTrue();
    }

    @Test
    void neverReportsAKeyAtExactlyTheRate() {
        for (long nowMillis = 0; nowMillis < 3000; nowMillis += 5) {
            assertThat(monitor.recordQuery(HOT_KEY, nowMillis)).isFalse();
        }
    }
}
