package net.redwater.netdb.testbed.socket;

import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.RouterScheduler;
import net.redwater.netdb.router.runtime.SystemClock;

/** Shows whether the host keeps up. If it does not, a run measures the host and not the protocol. */
final class LoadMonitor {
    private static final long PROBE_INTERVAL_MILLIS = 100;

    private final AtomicLong maxLagMillis = new AtomicLong();
    private long previousCpuMicros = getCpuMicros();
    private long previousMillis = SystemClock.INSTANCE.getMonotonicMillis();

    static long getCpuMicros() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
    }

    void watchLoop(RouterLoop loop) {
        RouterScheduler scheduler = loop.createScheduler();
        scheduler.execute(() -> scheduleProbe(scheduler));
    }

    /** Describes the load since the previous call. */
    String describeLoad() {
        long cpuMicros = getCpuMicros();
        long nowMillis = SystemClock.INSTANCE.getMonotonicMillis();
        double coreCount = (cpuMicros - previousCpuMicros) / 1000.0 / Math.max(1, nowMillis - previousMillis);
        previousCpuMicros = cpuMicros;
        previousMillis = nowMillis;
        return String.format(Locale.ROOT, "%.1f cores, timers up to %d ms late", coreCount, maxLagMillis.getAndSet(0));
    }

    private void scheduleProbe(RouterScheduler scheduler) {
        long dueMillis = SystemClock.INSTANCE.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
        scheduler.schedule(PROBE_INTERVAL_MILLIS, () -> {
            maxLagMillis.accumulateAndGet(SystemClock.INSTANCE.getMonotonicMillis() - dueMillis, Math::max);
            scheduleProbe(scheduler);
        });
    }
}
