package net.redwater.netdb.router.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.runtime.Tracer;
import net.redwater.netdb.router.runtime.SystemClock;

/** Outcomes and latency of the lookups and publishes that applications make through one router. Thread-safe. */
public final class OperationMetrics {
    private final Counter lookups = createStatusCounter("netdb_lookups", "Lookups by this router's clients.");
    private final Counter publishes = createStatusCounter("netdb_publishes", "Publishes of this router's services.");
    private final Counter lapseWarnings = Counter.builder()
            .name("netdb_lapse_warnings")
            .help("Service records that came close to expiry because republishing failed.")
            .withoutExemplars()
            .build();
    private final Histogram lookupDuration = Histogram.builder()
            .name("netdb_lookup_duration_seconds")
            .help("Time from the start of a lookup to its result, failures included.")
            .classicOnly()
            .classicUpperBounds(
                    0.001, 0.002, 0.004, 0.008, 0.015, 0.03, 0.06, 0.125, 0.25, 0.375, 0.5, 0.75, 1, 1.5, 2.5, 5, 10)
            .withoutExemplars()
            .build();
    private final WaitMetrics waits = new WaitMetrics(System::nanoTime);
    private final CallFailureMonitor lookupFailures = new CallFailureMonitor("lookups");
    private final CallFailureMonitor publishFailures = new CallFailureMonitor("publishes");

    public OperationMetrics() {
        // A series that appears only with its first failure would hide that failure from rate().
        for (Status status : Status.values()) {
            if (status != Status.SAVED) {
                lookups.initLabelValues(formatLabel(status));
            }
            if (status != Status.FOUND && status != Status.NOT_FOUND) {
                publishes.initLabelValues(formatLabel(status));
            }
        }
    }

    /** Returns the sink for the waits of the router's core. */
    public Tracer getTracer() {
        return waits;
    }

    /** Starts timing a lookup, and returns the callback for its result. Only the first result counts. */
    public Consumer<OperationResult> startLookup() {
        long startNanos = System.nanoTime();
        AtomicBoolean recorded = new AtomicBoolean();
        return result -> {
            if (recorded.compareAndSet(false, true)) {
                lookupDuration.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
                lookups.labelValues(formatLabel(result.getStatus())).inc();
            }
        };
    }

    /** Counts {@code result} toward the router's health. */
    public void recordLookupHealth(OperationResult result) {
        lookupFailures.recordResult(result, SystemClock.INSTANCE.getMonotonicMillis());
    }

    /** Describes the kinds of call that keep failing. */
    public List<String> findProblems() {
        return Stream.of(lookupFailures, publishFailures)
                .flatMap(monitor -> monitor.findProblem(SystemClock.INSTANCE.getMonotonicMillis()).stream())
                .toList();
    }

    public void recordPublish(OperationResult result) {
        publishFailures.recordResult(result, SystemClock.INSTANCE.getMonotonicMillis());
        publishes.labelValues(formatLabel(result.getStatus())).inc();
    }

    public void recordLapseWarning() {
        lapseWarnings.inc();
    }

    List<MetricSnapshot> collectMetrics() {
        return List.of(
                lookups.collect(),
                publishes.collect(),
                lapseWarnings.collect(),
                lookupDuration.collect(),
                waits.collectMetric());
    }

    ClassicHistogramBuckets getLatencyBuckets() {
        return lookupDuration.collect().getDataPoints().get(0).getClassicBuckets();
    }

    long getLookupCount() {
        return lookupDuration.collect().getDataPoints().get(0).getCount();
    }

    long getBusyResultCount() {
        String label = formatLabel(Status.BUSY);
        return lookups.labelValues(label).getLongValue()
                + publishes.labelValues(label).getLongValue();
    }

    static String formatLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static Counter createStatusCounter(String name, String help) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames("status")
                .withoutExemplars()
                .build();
    }
}
