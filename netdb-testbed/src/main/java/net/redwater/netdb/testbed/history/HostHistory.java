package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** The recorders of one process. Thread-safe, but read it only after the routers' threads have stopped. */
public final class HostHistory {
    private final LongSupplier clockMicros;
    private final Map<Integer, RouterRecorder> recorders = new ConcurrentSkipListMap<>();
    private final Map<Long, Map<TrafficCounter, Long>> trafficBySecond = new HashMap<>();
    private volatile long cpuMicros;

    /** {@code clockMicros} gives Unix time without any injected skew. */
    public HostHistory(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    public RouterRecorder createRecorder(int routerIndex) {
        return createRecorder(routerIndex, clockMicros);
    }

    /** Creates a recorder with its own clock, for a simulator whose threads are at different virtual times. */
    public RouterRecorder createRecorder(int routerIndex, LongSupplier routerClockMicros) {
        RouterRecorder recorder =
                new RouterRecorder(routerIndex, routerClockMicros, new TrafficLog(this, routerClockMicros));
        if (recorders.putIfAbsent(routerIndex, recorder) != null) {
            throw new IllegalArgumentException("routerIndex " + routerIndex + " already has a recorder");
        }
        return recorder;
    }

    /** Returns the recorders in the order of their router indexes. */
    public List<RouterRecorder> getRecorders() {
        return List.copyOf(recorders.values());
    }

    /** Ends recording: pending operations become {@link Outcome#UNFINISHED}. Idempotent. */
    public void finish() {
        recorders.values().forEach(RouterRecorder::finish);
    }

    /** Ends recording and returns the publishes of this host. */
    public PublishHistory getPublishes() {
        finish();
        List<Operation> publishes = new ArrayList<>();
        recorders.values().forEach(recorder -> recorder.forEachPublish(publishes::add));
        return new PublishHistory(publishes);
    }

    /** Sets the CPU time that the whole process used during the measured part. */
    public void setCpuMicros(long cpuMicros) {
        this.cpuMicros = cpuMicros;
    }

    public long getCpuMicros() {
        return cpuMicros;
    }

    /** Returns the sum of {@code counter} over this host's routers during one second of Unix time. */
    public synchronized long getTraffic(long second, TrafficCounter counter) {
        return trafficBySecond.getOrDefault(second, Map.of()).getOrDefault(counter, 0L);
    }

    synchronized void addTraffic(long second, TrafficCounter counter, long amount) {
        trafficBySecond
                .computeIfAbsent(second, unused -> new EnumMap<>(TrafficCounter.class))
                .merge(counter, amount, Long::sum);
    }
}
