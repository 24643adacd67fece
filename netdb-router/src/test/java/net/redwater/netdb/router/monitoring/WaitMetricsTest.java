package net.redwater.netdb.router.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.Map;
import java.util.stream.Collectors;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.junit.jupiter.api.Test;

class WaitMetricsTest {
    private long nowNanos;

    @Test
    void eachEventAddsTheTimeSinceThePreviousOneToItsCause() {
        WaitMetrics metrics = new WaitMetrics(() -> nowNanos);
        Span span = metrics.openSpan();

        nowNanos += 250_000_000;
        span.join(Wait.FIRST_REPLY, () -> nowNanos += 125_000_000);
        span.endWait(Wait.QUORUM);
        nowNanos += 1_000_000_000;
        span.endWait(Wait.CALL_RESULT);
        nowNanos += 375_000_000;
        span.endWait(Wait.QUORUM);

        Map<String, Double> secondsByCause = ((CounterSnapshot) metrics.collectMetric())
                .getDataPoints().stream()
                        .collect(Collectors.toMap(point -> point.getLabels().get("cause"), point -> point.getValue()));
        assertThat(secondsByCause)
                .containsEntry("first_reply", 0.25)
                .containsEntry("quorum", 0.5)
                .containsEntry("permit", 0.0)
                .doesNotContainKey("call_result");
    }
}
