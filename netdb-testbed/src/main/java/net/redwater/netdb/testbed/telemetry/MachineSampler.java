package net.redwater.netdb.testbed.telemetry;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;

/** Converts the totals of the kernel and the JVM into one {@link MachineSample} per interval. Used by one thread. */
public final class MachineSampler {
    private final KernelCounters kernel = new KernelCounters(Path.of("/proc"));
    private final int coreCount = kernel.countCores();
    private Map<MachineCounter, Long> previousTotals = readTotals();

    public static long getProcessCpuMicros() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
    }

    /** Returns the sample since the previous call. {@code loopValues} are the event loops' counters of that interval. */
    public MachineSample takeSample(long nowMicros, Map<MachineCounter, Long> loopValues) {
        Map<MachineCounter, Long> totals = readTotals();
        Map<MachineCounter, Long> values = new EnumMap<>(MachineCounter.class);
        // Linux's total of disk wait can decrease.
        totals.forEach((counter, total) ->
                values.put(counter, Math.max(0, total - previousTotals.getOrDefault(counter, total))));
        values.putAll(loopValues);
        previousTotals = totals;
        return new MachineSample(nowMicros, values);
    }

    private Map<MachineCounter, Long> readTotals() {
        Map<MachineCounter, Long> totals = kernel.readTotals();
        long monotonicMicros = System.nanoTime() / 1000;
        totals.put(MachineCounter.ELAPSED_MICROS, monotonicMicros);
        totals.put(MachineCounter.CORE_MICROS, monotonicMicros * coreCount);
        totals.put(MachineCounter.PROCESS_CPU_MICROS, getProcessCpuMicros());
        totals.put(MachineCounter.GC_PAUSE_MICROS, sumGcPauseMillis() * 1000);
        return totals;
    }

    /** Shenandoah and ZGC report their concurrent work as a collector of its own, whose name ends in "Cycles". */
    private static long sumGcPauseMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(collector -> Math.max(0, collector.getCollectionTime()))
                .sum();
    }
}
