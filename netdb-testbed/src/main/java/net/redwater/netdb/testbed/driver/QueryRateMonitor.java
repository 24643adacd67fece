package net.redwater.netdb.testbed.driver;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.runtime.Counter;

/** Asserts that one process of a floodfill or candidate keeps the rate of membership queries that docs/overload.md promises (O4). */
final class QueryRateMonitor {
    static final int MAX_QUERIES_PER_SECOND = 30;
    static final int WINDOW_SECONDS = 10;

    private final int routerIndex;
    private final Counter sentQueries;
    private final LongSupplier monotonicMillis;
    private final BooleanSupplier isFloodfill;

    /** The times of the queries in the latest window. */
    private final Queue<Long> sendTimesMillis = new ArrayDeque<>(0);

    private long observedCount;

    /** {@code sentQueries} is counted where the datagrams are sent, independently of the routers' budget. */
    QueryRateMonitor(int routerIndex, Counter sentQueries, LongSupplier monotonicMillis, BooleanSupplier isFloodfill) {
        this.routerIndex = routerIndex;
        this.sentQueries = sentQueries;
        this.monotonicMillis = monotonicMillis;
        this.isFloodfill = isFloodfill;
        observedCount = sentQueries.getValue();
    }

    /** Runs for each datagram that the router sends. Throws {@link AssertionError}, whether or not assertions are enabled. */
    void checkRate() {
        for (; observedCount < sentQueries.getValue(); observedCount++) {
            if (!isFloodfill.getAsBoolean()) {
                continue;
            }
            long nowMillis = monotonicMillis.getAsLong();
            sendTimesMillis.add(nowMillis);
            while (nowMillis - sendTimesMillis.element() >= WINDOW_SECONDS * 1000) {
                sendTimesMillis.remove();
            }
            if (sendTimesMillis.size() > MAX_QUERIES_PER_SECOND * WINDOW_SECONDS) {
                throw new AssertionError(
                        "router " + routerIndex + " has sent " + sendTimesMillis.size() + " membership queries in "
                                + WINDOW_SECONDS + " s, expected at most " + MAX_QUERIES_PER_SECOND + " a second (O4)");
            }
        }
    }
}
