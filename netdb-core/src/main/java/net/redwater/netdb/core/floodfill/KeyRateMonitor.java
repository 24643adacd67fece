package net.redwater.netdb.core.floodfill;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.routing.RoutingKey;

/** Finds the keys that are queried above a fixed rate, whatever the bandwidth allows. */
final class KeyRateMonitor {
    private static final long WINDOW_MILLIS = 500;

    /** A key at any significant share of the queries is among the first of each window. */
    private static final int MAX_KEY_COUNT = 256;

    private final long maxQueriesPerWindow;
    private final Map<RoutingKey, Integer> queryCounts = new HashMap<>();
    private long windowIndex;

    KeyRateMonitor(int maxQueriesPerSecond) {
        maxQueriesPerWindow = maxQueriesPerSecond * WINDOW_MILLIS / 1000;
    }

    /** Counts a query, and returns whether its key has exceeded the rate in the current window. */
    boolean recordQuery(RoutingKey routingKey, long nowMillis) {
        long currentIndex = Math.floorDiv(nowMillis, WINDOW_MILLIS);
        if (currentIndex != windowIndex) {
            windowIndex = currentIndex;
            queryCounts.clear();
        }
        return (queryCounts.size() < MAX_KEY_COUNT || queryCounts.containsKey(routingKey))
                && queryCounts.merge(routingKey, 1, Integer::sum) > maxQueriesPerWindow;
    }
}
