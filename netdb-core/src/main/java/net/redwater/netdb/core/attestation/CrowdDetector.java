package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Reports a sudden crowd from the first queries that it sends to a replica or a proxy. About 50 ms later they can saturate the
 * processor, and no report would leave it. See journal/sudden-crowds.md.
 */
public final class CrowdDetector {
    /** Within the window, that is 1,000 queries a second: 4 times the rate at which a key is hot. */
    public static final int REPLICA_QUERY_COUNT = 32;

    /** A proxy that enters the range of a hot key gets up to 250 queries a second at once, which is no crowd. */
    static final int PROXY_QUERY_COUNT = 4 * REPLICA_QUERY_COUNT;

    /** A lagging thread reads queries more slowly than they arrive, so its window is up to this many times as long. */
    private static final int MAX_WINDOW_FACTOR = 4;

    private static final long BASELINE_MILLIS = 1000;

    /** An overloaded router refuses most queries before they are counted, so the baseline is the peak of this time. */
    private static final long PEAK_MILLIS = 30_000;

    /** A longer time without any query is no stall. */
    private static final long MAX_STALL_MILLIS = 5000;

    private static final int HISTORY_LENGTH = 1024;

    private final Environment environment;
    private final MembershipView membership;
    private final int minQueryCount;

    // A ring of the latest queries. The times are monotonic and truncated, so only their differences count.
    private final int[] keyHashes = new int[HISTORY_LENGTH];
    private final int[] timesMillis = new int[HISTORY_LENGTH];
    private long queryCount;

    /** A crowd is {@code minQueryCount} queries for one key within as many milliseconds. */
    public CrowdDetector(Environment environment, MembershipView membership, int minQueryCount) {
        this.environment = environment;
        this.membership = membership;
        this.minQueryCount = minQueryCount;
    }

    /**
     * Counts a client's query for {@code routingKey}, and reports the key if its rate has just jumped. Retries do not count: they jump when
     * the replicas are slow, and the proxies of a crowd would add to their load.
     */
    public void recordQuery(RoutingKey routingKey, Priority priority) {
        if (priority != Priority.FIRST_ATTEMPT) {
            return;
        }
        int nowMillis = (int) environment.clock().getMonotonicMillis();
        int keyHash = routingKey.hashCode();
        keyHashes[getIndex(queryCount)] = keyHash;
        timesMillis[getIndex(queryCount)] = nowMillis;
        queryCount++;
        long windowMillis = Math.min(
                minQueryCount + environment.scheduler().getLagMillis(), (long) MAX_WINDOW_FACTOR * minQueryCount);
        if (queryCount < minQueryCount || nowMillis - getTimeMillis(queryCount - minQueryCount) > windowMillis) {
            return;
        }
        long windowStart = findStartSequence(queryCount, windowMillis);
        int recentCount = countQueries(keyHash, windowStart, queryCount);
        if (recentCount >= minQueryCount
                && recentCount > estimateSteadyCount(keyHash, windowStart)
                && membership.getTable().size() >= Referral.MIN_TABLE_SIZE) {
            membership.reportCrowd(routingKey);
        }
    }

    /** Returns the most queries that the key's rate before {@code windowStart} explains. A stall releases them at once. */
    private double estimateSteadyCount(int keyHash, long windowStart) {
        if (windowStart == getOldestSequence()) {
            return 0;
        }
        long stallMillis = Math.min(MAX_STALL_MILLIS, getTimeMillis(windowStart) - getTimeMillis(windowStart - 1));
        return findPeakCount(keyHash, findStartSequence(windowStart, PEAK_MILLIS), windowStart)
                * (1 + 2.0 * stallMillis / BASELINE_MILLIS);
    }

    /** Returns the most queries of the key within any {@link #BASELINE_MILLIS} from {@code startSequence} to {@code endSequence}. */
    private int findPeakCount(int keyHash, long startSequence, long endSequence) {
        int peakCount = 0;
        int count = 0;
        long firstSequence = startSequence;
        for (long sequence = startSequence; sequence < endSequence; sequence++) {
            count += keyHashes[getIndex(sequence)] == keyHash ? 1 : 0;
            for (; getTimeMillis(sequence) - getTimeMillis(firstSequence) > BASELINE_MILLIS; firstSequence++) {
                count -= keyHashes[getIndex(firstSequence)] == keyHash ? 1 : 0;
            }
            peakCount = Math.max(peakCount, count);
        }
        return peakCount;
    }

    /** Returns the first query within {@code durationMillis} of the last one before {@code endSequence}. */
    private long findStartSequence(long endSequence, long durationMillis) {
        long sequence = endSequence - 1;
        while (sequence > getOldestSequence()
                && getTimeMillis(endSequence - 1) - getTimeMillis(sequence - 1) <= durationMillis) {
            sequence--;
        }
        return sequence;
    }

    private int countQueries(int keyHash, long startSequence, long endSequence) {
        int count = 0;
        for (long sequence = startSequence; sequence < endSequence; sequence++) {
            count += keyHashes[getIndex(sequence)] == keyHash ? 1 : 0;
        }
        return count;
    }

    private long getOldestSequence() {
        return Math.max(0, queryCount - HISTORY_LENGTH);
    }

    private int getTimeMillis(long sequence) {
        return timesMillis[getIndex(sequence)];
    }

    private static int getIndex(long sequence) {
        return (int) (sequence % HISTORY_LENGTH);
    }
}
