package net.redwater.netdb.testbed.report;

import java.util.List;
import java.util.Locale;

/**
 * What a report says about the scenario and how it was run.
 *
 * @param mode "sockets" or "simulator"
 * @param crypto "real" or "stand-in"
 * @param baselineLatency round trips over 4 random links of the scenario
 */
record RunSummary(
        String mode,
        String crypto,
        long seed,
        int routerCount,
        int floodfillCount,
        int serviceCount,
        LatencyHistogram baselineLatency,
        List<EventMarker> events) {

    /** A scenario event. {@code untilSeconds} equals {@code atSeconds} if the event is never undone. */
    record EventMarker(double atSeconds, double untilSeconds, String description) {}

    String formatHeadline() {
        return String.format(
                Locale.ROOT,
                "%,d routers, %,d floodfills, %,d services (%s, %s cryptography, seed %d)",
                routerCount,
                floodfillCount,
                serviceCount,
                mode,
                crypto,
                seed);
    }
}
