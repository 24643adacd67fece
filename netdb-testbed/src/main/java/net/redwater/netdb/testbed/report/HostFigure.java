package net.redwater.netdb.testbed.report;

import static net.redwater.netdb.testbed.telemetry.MachineCounter.CORE_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.DISK_WAIT_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.ELAPSED_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.EVENT_LOOP_CPU_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.GC_PAUSE_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.IDLE_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.KERNEL_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.MAX_TIMER_LAG_MILLIS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.PROCESS_CPU_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.STOLEN_MICROS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.TIMER_LAG_MILLIS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.TIMER_PROBES;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.UDP_DROPS;
import static net.redwater.netdb.testbed.telemetry.MachineCounter.USER_MICROS;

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
        long coreMicros = sumCounters(sums, CORE_MICROS);
        if (sums.containsKey(IDLE_MICROS)) {
            putCoreShares(figures, sums, coreMicros);
        }
        EVENT_LOOPS_PERCENT.putRatio(figures, 100 * sumCounters(sums, EVENT_LOOP_CPU_MICROS), coreMicros);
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

    /**
     * Linux measures idle time exactly, but samples busy time at timer interrupts, which work on a regular schedule can miss. Time that
     * is stolen while a core wakes up counts as idle too. So idle and stolen time give the bounds of the busy time.
     */
    private static void putCoreShares(
            Map<HostFigure, Double> figures, Map<MachineCounter, Long> sums, long coreMicros) {
        long idleMicros = sumCounters(sums, IDLE_MICROS);
        long diskMicros = sumCounters(sums, DISK_WAIT_MICROS);
        long stolenMicros = sumCounters(sums, STOLEN_MICROS);
        long processMicros = sumCounters(sums, PROCESS_CPU_MICROS);
        long sampledMicros = sumCounters(sums, USER_MICROS, KERNEL_MICROS);
        long maxBusyMicros = Math.max(0, coreMicros - diskMicros - Math.max(stolenMicros, idleMicros));
        long minBusyMicros = coreMicros - diskMicros - stolenMicros - idleMicros;
        long busyMicros = Math.min(maxBusyMicros, Math.max(minBusyMicros, Math.max(sampledMicros, processMicros)));
        double kernelShare = (double) sumCounters(sums, KERNEL_MICROS) / Math.max(1, sampledMicros);
        COMPUTING_PERCENT.putRatio(figures, Math.round(100 * (1 - kernelShare) * busyMicros), coreMicros);
        KERNEL_PERCENT.putRatio(figures, Math.round(100 * kernelShare * busyMicros), coreMicros);
        DISK_PERCENT.putRatio(figures, 100 * diskMicros, coreMicros);
        STOLEN_PERCENT.putRatio(figures, 100 * stolenMicros, coreMicros);
        IDLE_PERCENT.putRatio(
                figures, 100 * Math.max(0, coreMicros - busyMicros - diskMicros - stolenMicros), coreMicros);
        OUTSIDE_PROCESS_PERCENT.putRatio(figures, 100 * Math.max(0, busyMicros - processMicros), coreMicros);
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
