package net.redwater.netdb.testbed.socket;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.RouterScheduler;
import net.redwater.netdb.router.runtime.SystemClock;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.telemetry.MachineCounter;
import net.redwater.netdb.testbed.telemetry.MachineSampler;

/** Shows whether the host keeps up. If it does not, a run measures the host and not the protocol. */
final class LoadMonitor {
    private static final long PROBE_INTERVAL_MILLIS = 100;

    /** A loop whose timers are this late on average gets no more processor time than it uses. */
    private static final long SATURATED_LAG_MILLIS = 20;

    private final AtomicLong maxLagMillis = new AtomicLong();
    private final AtomicLong describedProbeCount = new AtomicLong();
    private final AtomicLong describedLagMillis = new AtomicLong();
    private final AtomicLong sampledProbeCount = new AtomicLong();
    private final AtomicLong sampledLagMillis = new AtomicLong();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<MachineCounter, Long> loopValues = new EnumMap<>(MachineCounter.class);
    private int loopCount;
    private long sampledCpuMicros = MachineSampler.getProcessCpuMicros();
    private long sampledMillis = SystemClock.INSTANCE.getMonotonicMillis();
    private long previousCpuMicros = MachineSampler.getProcessCpuMicros();
    private long previousMillis = SystemClock.INSTANCE.getMonotonicMillis();

    void watchLoop(RouterLoop loop) {
        loopCount++;
        RouterScheduler scheduler = loop.createScheduler();
        scheduler.execute(() -> scheduleProbe(scheduler));
    }

    /** Returns the CPU time per second since the previous call, and what the loops could have used. */
    ProcessorSample.Load sampleLoad() {
        long cpuMicros = MachineSampler.getProcessCpuMicros();
        long nowMillis = SystemClock.INSTANCE.getMonotonicMillis();
        long usage = (cpuMicros - sampledCpuMicros) * 1000 / Math.max(1, nowMillis - sampledMillis);
        sampledCpuMicros = cpuMicros;
        sampledMillis = nowMillis;
        long capacity = 1_000_000L * Math.min(loopCount, Runtime.getRuntime().availableProcessors());
        boolean saturated = sampledLagMillis.getAndSet(0) >= SATURATED_LAG_MILLIS * sampledProbeCount.getAndSet(0);
        return new ProcessorSample.Load(usage, saturated ? Math.min(usage, capacity) : capacity);
    }

    /** Returns the event loops' counters since the previous call. */
    synchronized Map<MachineCounter, Long> drainLoopValues() {
        Map<MachineCounter, Long> drained = new EnumMap<>(loopValues);
        loopValues.clear();
        return drained;
    }

    /** Describes the load since the previous call. */
    String describeLoad() {
        long cpuMicros = MachineSampler.getProcessCpuMicros();
        long nowMillis = SystemClock.INSTANCE.getMonotonicMillis();
        double coreCount = (cpuMicros - previousCpuMicros) / 1000.0 / Math.max(1, nowMillis - previousMillis);
        previousCpuMicros = cpuMicros;
        previousMillis = nowMillis;
        long meanLagMillis = describedLagMillis.getAndSet(0) / Math.max(1, describedProbeCount.getAndSet(0));
        return String.format(
                Locale.ROOT,
                "%.2f cores, timers up to %d ms late, %d ms on average",
                coreCount,
                maxLagMillis.getAndSet(0),
                meanLagMillis);
    }

    private void scheduleProbe(RouterScheduler scheduler) {
        long dueMillis = SystemClock.INSTANCE.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
        long startCpuNanos = threads.getCurrentThreadCpuTime();
        scheduler.schedule(PROBE_INTERVAL_MILLIS, () -> {
            long lagMillis = SystemClock.INSTANCE.getMonotonicMillis() - dueMillis;
            maxLagMillis.accumulateAndGet(lagMillis, Math::max);
            describedLagMillis.addAndGet(lagMillis);
            describedProbeCount.incrementAndGet();
            sampledLagMillis.addAndGet(lagMillis);
            sampledProbeCount.incrementAndGet();
            addLoopValues(Map.of(
                    MachineCounter.TIMER_PROBES,
                    1L,
                    MachineCounter.TIMER_LAG_MILLIS,
                    lagMillis,
                    MachineCounter.MAX_TIMER_LAG_MILLIS,
                    lagMillis,
                    MachineCounter.EVENT_LOOP_CPU_MICROS,
                    (threads.getCurrentThreadCpuTime() - startCpuNanos) / 1000));
            scheduleProbe(scheduler);
        });
    }

    private synchronized void addLoopValues(Map<MachineCounter, Long> values) {
        values.forEach((counter, value) -> loopValues.merge(counter, value, counter::combineValues));
    }
}
