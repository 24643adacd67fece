package net.redwater.netdb.router.monitoring;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Tracer;
import net.redwater.netdb.core.runtime.Wait;

/** Sums the waits that one router sees, by cause alone. Spans belong to the router's thread, and any thread may collect. */
final class WaitMetrics implements Tracer {
    private final Counter waitSeconds = Counter.builder()
            .name("netdb_wait_seconds")
            .help("Time that this router's own operations, and those that it relays or serves, have waited.")
            .labelNames("cause")
            .withoutExemplars()
            .build();
    private final Map<Wait, CounterDataPoint> secondsByWait = new EnumMap<>(Wait.class);
    private final LongSupplier clockNanos;

    WaitMetrics(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        // A call's own waits contain those of its operations.
        for (Wait wait : EnumSet.complementOf(EnumSet.of(Wait.CALL_START, Wait.CALL_RESULT))) {
            secondsByWait.put(wait, waitSeconds.labelValues(OperationMetrics.formatLabel(wait)));
        }
    }

    @Override
    public Span openSpan() {
        return new TimedSpan();
    }

    MetricSnapshot collectMetric() {
        return waitSeconds.collect();
    }

    private final class TimedSpan implements Span {
        private long previousEventNanos = clockNanos.getAsLong();

        @Override
        public void resume(Wait wait, Runnable task) {
            long nowNanos = clockNanos.getAsLong();
            CounterDataPoint seconds = secondsByWait.get(wait);
            if (seconds != null && nowNanos > previousEventNanos) {
                seconds.inc(Unit.nanosToSeconds(nowNanos - previousEventNanos));
            }
            previousEventNanos = nowNanos;
            task.run();
        }
    }
}
