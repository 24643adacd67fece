package net.redwater.netdb.testbed.report;

import static net.redwater.netdb.testbed.telemetry.MachineCounter.CORE_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.DISK_WAIT_TICKS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.ELAPSED_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.EVENT_LOOP_CPU_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.GC_PAUSE_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.IDLE_TICKS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.KERNEL_TICKS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.MAX_TIMER_LAG_MILLIS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.PROCESS_CPU_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.STOLEN_TICKS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.TIMER_LAG_MILLIS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.TIMER_PROBES;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.UDP_DROPS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.USER_TICKS;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.telemetry.MachineCounter;
import net.redwater.netdb.testbed.telemetry.MachineSample;

/** A figure of one host over the measured part or a segment. The first five add up to 100. */
enum HostFigure {
    COMPUTING_PERCENT("computing %"),
    KERNEL_PERCENT("in the kernel %"),
    DISK_PERCENT("disk wait %"),
    STOLEN_PERCENT("stolen %"),
    IDLE_PERCENT("idle %"),
    EVENT_LOOPS_PERCENT("event loops %"),
    OUTSIDE_PROCESS_PERCENT("outside process %"),
    GC_PAUSE_PERCENT("GC pauses %"),
    MEAN_TIMER_LAG_MS("mean timer lag ms"),
    MAX_TIMER_LAG_MS("max timer lag ms"),
    UDP_DROPS_PER_SECOND("UDP drops/s"),
    SUCCESS_P50_MS("success p50 ms"),
    SUCCESS_P99_MS("success p99 ms"),
    FAILED_LOOKUP_PERCENT("failed lookups %");

    private final String label;

    HostFigure(String label) {
        this.label = label;
    }

    String getLabel() {
        return label;
    }

    String getFieldName() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isHigherWorse() {
        return this != IDLE_PERCENT;
    }

    /** Returns the figures that {@code samples} and the host's own {@code lookups} define; the others are absent. */
    static Map<HostFigure, Double> computeAll(List<MachineSample> samples, SegmentStatistics lookups) {
        Map<MachineCounter, Long> sums = new EnumMap<>(MachineCounter.class);
        samples.forEach(sample ->
                sample.values().forEach((counter, value) -> sums.merge(counter, value, counter::combineValues)));
        Map<HostFigure, Double> figures = new EnumMap<>(HostFigure.class);
        long tickCount = sumCounters(sums, USER_TICKS, KERNEL_TICKS, DISK_WAIT_TICKS, STOLEN_TICKS, IDLE_TICKS);
        COMPUTING_PERCENT.putRatio(figures, 100 * sumCounters(sums, USER_TICKS), tickCount);
        KERNEL_PERCENT.putRatio(figures, 100 * sumCounters(sums, KERNEL_TICKS), tickCount);
        DISK_PERCENT.putRatio(figures, 100 * sumCounters(sums, DISK_WAIT_TICKS), tickCount);
        STOLEN_PERCENT.putRatio(figures, 100 * sumCounters(sums, STOLEN_TICKS), tickCount);
        IDLE_PERCENT.putRatio(figures, 100 * sumCounters(sums, IDLE_TICKS), tickCount);

        long coreMicros = sumCounters(sums, CORE_MICROS);
        EVENT_LOOPS_PERCENT.putRatio(figures, 100 * sumCounters(sums, EVENT_LOOP_CPU_MICROS), coreMicros);
        if (tickCount > 0) {
            long busyMicros = Math.round((double) coreMicros * sumCounters(sums, USER_TICKS, KERNEL_TICKS) / tickCount);
            OUTSIDE_PROCESS_PERCENT.putRatio(
                    figures, 100 * Math.max(0, busyMicros - sumCounters(sums, PROCESS_CPU_MICROS)), coreMicros);
        }
        long elapsedMicros = sumCounters(sums, ELAPSED_MICROS);
        GC_PAUSE_PERCENT.putRatio(figures, 100 * sumCounters(sums, GC_PAUSE_MICROS), elapsedMicros);
        if (sums.containsKey(UDP_DROPS)) {
            UDP_DROPS_PER_SECOND.putRatio(figures, 1_000_000 * sumCounters(sums, UDP_DROPS), elapsedMicros);
        }
        long probeCount = sumCounters(sums, TIMER_PROBES);
        MEAN_TIMER_LAG_MS.putRatio(figures, sumCounters(sums, TIMER_LAG_MILLIS), probeCount);
        if (probeCount > 0) {
            figures.put(MAX_TIMER_LAG_MS, (double) sumCounters(sums, MAX_TIMER_LAG_MILLIS));
        }

        long answeredCount = lookups.getAnsweredLookupCount();
        if (answeredCount > 0) {
            figures.put(SUCCESS_P50_MS, lookups.getSuccessLatency().getPercentileMillis(50));
            figures.put(SUCCESS_P99_MS, lookups.getSuccessLatency().getPercentileMillis(99));
        }
        FAILED_LOOKUP_PERCENT.putRatio(
                figures, 100 * (lookups.getLookupCount() - answeredCount), lookups.getLookupCount());
        return figures;
    }

    private void putRatio(Map<HostFigure, Double> figures, long dividend, long divisor) {
        if (divisor > 0) {
            figures.put(this, CostFigures.divide(dividend, divisor));
        }
    }

    private static long sumCounters(Map<MachineCounter, Long> sums, MachineCounter... counters) {
        return Stream.of(counters)
                .mapToLong(counter -> sums.getOrDefault(counter, 0L))
                .sum();
    }
}
