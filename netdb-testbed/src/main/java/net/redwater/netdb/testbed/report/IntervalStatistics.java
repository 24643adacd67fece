package net.redwater.netdb.testbed.report;

import java.util.EnumMap;
import java.util.Map;
import net.redwater.netdb.testbed.history.TrafficCounter;

/** The traffic of a time interval, and the operations that were scheduled to start in it. */
public final class IntervalStatistics {
    /** One digit fewer than the totals have, which keeps a host's partial report small. */
    private static final int SIGNIFICANT_DIGITS = 2;

    private final OperationStatistics lookups = new OperationStatistics(SIGNIFICANT_DIGITS);
    private final OperationStatistics publishes = new OperationStatistics(SIGNIFICANT_DIGITS);
    private final Map<TrafficCounter, Long> traffic = new EnumMap<>(TrafficCounter.class);

    private long storeCount;
    private long completedLookupCount;
    private long impairedFailureCount;

    /** Unlike {@code publishes}, this includes routers' own records. */
    private long publishCount;

    IntervalStatistics() {}

    /** Counts a publish as one store per routing key. */
    public void addStoresOfPublish(long routingKeyCount) {
        storeCount += routingKeyCount;
        publishCount++;
    }

    /** Counts a failed lookup of a router whose host is too slow or lacks links. */
    public void addImpairedFailure() {
        impairedFailureCount++;
    }

    long getImpairedFailureCount() {
        return impairedFailureCount;
    }

    /** Returns the number of failed lookups of routers whose host is not impaired. */
    long getOtherFailureCount() {
        return lookups.getFailedCount() - impairedFailureCount;
    }

    long getStoreCount() {
        return storeCount;
    }

    long getPublishCount() {
        return publishCount;
    }

    double getStoresPerPublish() {
        return publishCount == 0 ? 1 : (double) storeCount / publishCount;
    }

    public OperationStatistics getLookups() {
        return lookups;
    }

    public OperationStatistics getPublishes() {
        return publishes;
    }

    public void addTraffic(TrafficCounter counter, long amount) {
        traffic.merge(counter, amount, Long::sum);
    }

    long getTraffic(TrafficCounter counter) {
        return traffic.getOrDefault(counter, 0L);
    }

    /** Returns the bytes of stores that floodfills sent and received. */
    long getStoreBytes() {
        return getTraffic(TrafficCounter.STORE_BYTES) + getTraffic(TrafficCounter.FLOOD_BYTES);
    }

    /** Returns the bytes of no other class: membership, presence, and requests that reached no floodfill. */
    long getOtherBytes() {
        long classifiedBytes = getTraffic(TrafficCounter.TUNNEL_BYTES)
                + getTraffic(TrafficCounter.LOOKUP_BYTES)
                + getTraffic(TrafficCounter.RECONCILIATION_BYTES)
                + getStoreBytes();
        return Math.max(0, getTraffic(TrafficCounter.TOTAL_BYTES) - classifiedBytes);
    }

    /** Counts a successful lookup that ended in this interval, whenever it began. */
    public void addCompletedLookup() {
        completedLookupCount++;
    }

    long getCompletedLookupCount() {
        return completedLookupCount;
    }

    void addAll(IntervalStatistics other) {
        lookups.addAll(other.lookups);
        publishes.addAll(other.publishes);
        other.traffic.forEach(this::addTraffic);
        storeCount += other.storeCount;
        completedLookupCount += other.completedLookupCount;
        impairedFailureCount += other.impairedFailureCount;
        publishCount += other.publishCount;
    }
}
