package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.TrafficCounter;

/** The fields of report.json that are derived from traffic and CPU time. A kilobyte is 1,000 bytes. */
final class CostFigures {
    private CostFigures() {}

    static void putAll(ObjectNode root, PartialReport results) {
        Window total = results.timeline().getTotal();
        IntervalStatistics sums = total.statistics();
        long lookupCount = sums.getLookups().getCount();
        long[] cpuMicros = results.hosts().stream()
                .mapToLong(HostUsage::cpuMicros)
                .sorted()
                .toArray();
        long busiestBytes = results.hosts().stream()
                .mapToLong(HostUsage::busiestFloodfillBytes)
                .max()
                .orElseThrow();
        ObjectNode cost = root.putObject("cost")
                .put("bytes_per_lookup", divide(sums.getTraffic(TrafficCounter.TOTAL_BYTES), lookupCount))
                .put("datagrams_per_lookup", divide(sums.getTraffic(TrafficCounter.DATAGRAMS), lookupCount))
                .put("cpu_us_per_lookup", divide(LongStream.of(cpuMicros).sum(), lookupCount))
                .put("busiest_floodfill_kbytes_per_second", toKbytesPerSecond(busiestBytes, total));
        putTraffic(cost, total);
        putStores(root.putObject("stores"), results.timeline(), total);
        long microsPerPercent = total.lengthSeconds() * 10_000L;
        root.putObject("hosts")
                .put("count", cpuMicros.length)
                .put("median_cpu_percent", divide(cpuMicros[cpuMicros.length / 2], microsPerPercent))
                .put("busiest_cpu_percent", divide(cpuMicros[cpuMicros.length - 1], microsPerPercent));
    }

    static void putTraffic(ObjectNode parent, Window window) {
        IntervalStatistics sums = window.statistics();
        parent.putObject("kbytes_per_second")
                .put("total", toKbytesPerSecond(sums.getTraffic(TrafficCounter.TOTAL_BYTES), window))
                .put("tunnel", toKbytesPerSecond(sums.getTraffic(TrafficCounter.TUNNEL_BYTES), window))
                .put("lookup", toKbytesPerSecond(sums.getTraffic(TrafficCounter.LOOKUP_BYTES), window))
                .put("store", toKbytesPerSecond(sums.getTraffic(TrafficCounter.STORE_BYTES), window))
                .put("flood", toKbytesPerSecond(sums.getTraffic(TrafficCounter.FLOOD_BYTES), window))
                .put("reconciliation", toKbytesPerSecond(sums.getTraffic(TrafficCounter.RECONCILIATION_BYTES), window))
                .put("other", toKbytesPerSecond(sums.getOtherBytes(), window));
    }

    /** Returns the quotient to three decimals, or 0 if {@code divisor} is 0. */
    static double divide(long dividend, long divisor) {
        return divisor == 0 ? 0 : Math.round(1000.0 * dividend / divisor) / 1000.0;
    }

    /**
     * Before a rotation each publish is two stores, possibly for most of a run, and a plain median would call that
     * usual. So the usual rate is the median over windows of the traffic at one store per publish.
     */
    private static void putStores(ObjectNode node, Timeline timeline, Window total) {
        IntervalStatistics sums = total.statistics();
        long[] singleEpochRates = timeline.streamSlidingWindows()
                .mapToLong(window ->
                        Math.round(getStoreRate(window) / window.statistics().getStoresPerPublish()))
                .sorted()
                .toArray();
        long usualRate = singleEpochRates[singleEpochRates.length / 2];
        Window worst = timeline.findWorstWindow(Comparator.comparingDouble(CostFigures::getStoreRate));
        long worstRate = Math.round(getStoreRate(worst));
        node.put("count", sums.getStoreCount())
                .put("per_second", divide(sums.getStoreCount(), total.lengthSeconds()))
                .put("flood_bytes_per_store", divide(sums.getTraffic(TrafficCounter.FLOOD_BYTES), sums.getStoreCount()))
                .put("usual_kbytes_per_second", divide(usualRate, 1000))
                .put("worst_window_start_s", worst.startSecond())
                .put("worst_window_kbytes_per_second", divide(worstRate, 1000))
                .put("worst_window_over_usual", divide(worstRate, usualRate));
    }

    private static double getStoreRate(Window window) {
        return window.getRate(window.statistics().getStoreBytes());
    }

    private static double toKbytesPerSecond(long byteCount, Window window) {
        return divide(byteCount, 1000L * window.lengthSeconds());
    }
}
