package net.redwater.netdb.router.monitoring;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.router.monitoring.RouterSnapshot.CounterValue;
import net.redwater.netdb.router.runtime.TrafficCounts;

/** Takes snapshots of one router. Used only on its loop. */
public final class RouterSampler {
    private static final long SAMPLE_INTERVAL_MILLIS = 10_000;
    private static final String SENT_BYTES = "udp_sent_bytes";
    private static final String RECEIVED_BYTES = "udp_received_bytes";

    private final Environment environment;
    private final Supplier<TableSnapshot> tableSource;
    private final long bandwidthBytesPerSecond;
    private final Supplier<TrafficCounts> trafficSource;
    private final Supplier<RouterSnapshot.ServiceCounts> serviceSource;
    private final OperationMetrics operations;

    /** Between one and two intervals old, so that a load is never computed from a very short time. */
    private Sample baseline;

    private record Sample(long timeMillis, long lookupCount, List<CounterValue> counters) {
        long getCount(String name) {
            return counters.stream()
                    .filter(counter -> counter.name().equals(name))
                    .mapToLong(CounterValue::value)
                    .sum();
        }
    }

    public RouterSampler(
            Environment environment,
            Supplier<TableSnapshot> tableSource,
            long bandwidthBytesPerSecond,
            Supplier<TrafficCounts> trafficSource,
            Supplier<RouterSnapshot.ServiceCounts> serviceSource,
            OperationMetrics operations) {
        this.serviceSource = serviceSource;
        this.environment = environment;
        this.tableSource = tableSource;
        this.bandwidthBytesPerSecond = bandwidthBytesPerSecond;
        this.trafficSource = trafficSource;
        this.operations = operations;
        baseline = takeSample();
    }

    public void start() {
        Sample sample = takeSample();
        environment.scheduler().schedule(SAMPLE_INTERVAL_MILLIS, () -> {
            baseline = sample;
            start();
        });
    }

    public RouterSnapshot takeSnapshot() {
        Sample sample = takeSample();
        double elapsedSeconds = Math.max(1, (sample.timeMillis() - baseline.timeMillis()) / 1000.0);
        ToDoubleFunction<String> rate = name -> (sample.getCount(name) - baseline.getCount(name)) / elapsedSeconds;
        Load load = new Load(
                rate.applyAsDouble(SENT_BYTES),
                rate.applyAsDouble(RECEIVED_BYTES),
                (sample.lookupCount() - baseline.lookupCount()) / elapsedSeconds,
                rate.applyAsDouble("floodfill_answers"),
                rate.applyAsDouble("floodfill_busy_replies"));
        return new RouterSnapshot(
                tableSource.get(), sample.counters(), load, serviceSource.get(), bandwidthBytesPerSecond);
    }

    private Sample takeSample() {
        TrafficCounts traffic = trafficSource.get();
        Stream<CounterValue> socketCounters = Stream.of(
                new CounterValue(SENT_BYTES, "Bytes sent, IP and UDP headers included.", traffic.sentBytes()),
                new CounterValue(
                        RECEIVED_BYTES, "Bytes received, IP and UDP headers included.", traffic.receivedBytes()),
                new CounterValue("udp_sent_datagrams", "Datagrams sent.", traffic.sentDatagrams()),
                new CounterValue("udp_received_datagrams", "Datagrams received.", traffic.receivedDatagrams()),
                new CounterValue(
                        "udp_errors", "Datagrams lost to a full send queue or a socket error.", traffic.errorCount()));
        Stream<CounterValue> coreCounters = environment.metrics().getCounters().stream()
                .map(counter -> new CounterValue(counter.getName(), counter.getHelp(), counter.getValue()));
        return new Sample(
                environment.clock().getMonotonicMillis(),
                operations.getLookupCount(),
                Stream.concat(socketCounters, coreCounters).toList());
    }
}
