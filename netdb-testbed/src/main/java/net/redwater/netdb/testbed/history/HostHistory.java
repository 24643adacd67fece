package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** The recorders of one host. Thread-safe, but read it only after the routers' threads have stopped. */
public final class HostHistory {
    private final LongSupplier clockMicros;
    private final Map<Integer, RouterRecorder> recorders = new ConcurrentSkipListMap<>();
    private final List<ProcessorSample> processorSamples = Collections.synchronizedList(new ArrayList<>());
    private final Set<Integer> impairedRouterIndexes = ConcurrentHashMap.newKeySet();
    private volatile long cpuMicros;
    private volatile boolean imported;

    /** {@code clockMicros} gives Unix time without any injected skew. */
    public HostHistory(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Creates a recorder. Each has its own clock, because a simulator's threads are at different virtual times. */
    public RouterRecorder createRecorder(int routerIndex, LongSupplier routerClockMicros) {
        RouterRecorder recorder = new RouterRecorder(routerIndex, routerClockMicros);
        if (recorders.putIfAbsent(routerIndex, recorder) != null) {
            throw new IllegalArgumentException("routerIndex " + routerIndex + " already has a recorder");
        }
        return recorder;
    }

    /**
     * Appends a result of {@link RouterRecorder#exportIncrement}. Each router's increments must arrive in order; they
     * may come from successive processes. Throws {@link MalformedMessageException} if {@code bytes} is no increment.
     */
    public void importIncrement(byte[] bytes) {
        Increment increment = Increment.decode(bytes);
        recorders
                .computeIfAbsent(increment.routerIndex(), routerIndex -> new RouterRecorder(routerIndex, clockMicros))
                .importIncrement(increment);
        imported = true;
    }

    /** Returns whether this history comes from increments, which lack the last moments of a killed process. */
    public boolean isImported() {
        return imported;
    }

    /** Returns the recorders in the order of their router indexes. */
    public List<RouterRecorder> getRecorders() {
        return List.copyOf(recorders.values());
    }

    /** Ends recording: pending operations become {@link Outcome#UNFINISHED}. Idempotent. */
    public void finishRecording() {
        recorders.values().forEach(RouterRecorder::finishRecording);
    }

    /** Ends recording and returns the publishes of this host. */
    public PublishHistory getPublishes() {
        finishRecording();
        List<Operation> publishes = new ArrayList<>();
        recorders.values().forEach(recorder -> recorder.forEachPublish(publishes::add));
        return new PublishHistory(
                publishes,
                RemovalLog.merge(recorders.values().stream()
                        .map(RouterRecorder::getRemovalLog)
                        .toList()));
    }

    /** Sets the CPU time that the whole process used during the measured part. */
    public void setCpuMicros(long cpuMicros) {
        this.cpuMicros = cpuMicros;
    }

    public long getCpuMicros() {
        return cpuMicros;
    }

    public void addProcessorSample(ProcessorSample sample) {
        processorSamples.add(sample);
    }

    public List<ProcessorSample> getProcessorSamples() {
        return List.copyOf(processorSamples);
    }

    /** Records that a router runs on a simulated machine that is too slow or lacks links. */
    public void markImpaired(int routerIndex) {
        impairedRouterIndexes.add(routerIndex);
    }

    public boolean isImpaired(int routerIndex) {
        return impairedRouterIndexes.contains(routerIndex);
    }
}
