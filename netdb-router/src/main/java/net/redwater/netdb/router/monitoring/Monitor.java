package net.redwater.netdb.router.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import net.redwater.netdb.router.ListedFloodfill;

/** Renders one router's state for Prometheus and for the console, off its event loop. Thread-safe. */
public final class Monitor {
    /** The media type of {@link #scrapeMetrics}. */
    public static final String METRICS_CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final OperationMetrics operations;
    private final Supplier<CompletableFuture<RouterSnapshot>> snapshotSource;

    public Monitor(OperationMetrics operations, Supplier<CompletableFuture<RouterSnapshot>> snapshotSource) {
        this.operations = operations;
        this.snapshotSource = snapshotSource;
    }

    /** Returns every metric in the Prometheus text format. */
    public CompletableFuture<String> scrapeMetrics() {
        return snapshotSource.get().thenApply(snapshot -> PrometheusText.format(snapshot, operations));
    }

    /** Returns the floodfill table by position. */
    public CompletableFuture<List<ListedFloodfill>> getFloodfills() {
        return snapshotSource.get().thenApply(snapshot -> snapshot.table().listFloodfills());
    }

    /** Returns recent rates of traffic and requests. */
    public CompletableFuture<Load> getLoad() {
        return snapshotSource.get().thenApply(RouterSnapshot::load);
    }

    /** Returns the JSON that the console page polls. Its fields are not a stable interface. */
    public CompletableFuture<String> getConsoleState() {
        return snapshotSource.get().thenApply(snapshot -> ConsoleState.format(snapshot, operations));
    }
}
