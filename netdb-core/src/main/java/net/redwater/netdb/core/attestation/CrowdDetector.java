package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Reports a sudden crowd from the first queries that it sends to a replica or a proxy. About 50 ms later they can saturate the
 * processor, and no report would leave it. See journal/sudden-crowds.md.
 */
public final class CrowdDetector {
    /** With the window, 1,000 queries a second: 4 times the rate at which a key is hot. */
    private static final int MIN_QUERY_COUNT = 32;

    private static final long WINDOW_MILLIS = 32;

    /** A stall releases a key's steady queries at once, so the window must have more than this time before it. */
    private static final long BASELINE_MILLIS = 1000;

    private static final int HISTORY_LENGTH = 1024;

    private final Environment environment;
    private final MembershipView membership;

    // A ring of the latest queries. The times are monotonic and truncated, so only their differences count.
    private final int[] keyHashes = new int[HISTORY_LENGTH];
    private final int[] timesMillis = new int[HISTORY_LENGTH];
    private long queryCount;

    public CrowdDetector(Environment environment, MembershipView membership) {
        this.environment = environment;
        this.membership = membership;
    }

    /** Counts a client's query for {@code routingKey}, and reports the key if its rate has just jumped. */
    public void recordQuery(RoutingKey routingKey) {
        int nowMillis = (int) environment.clock().getMonotonicMillis();
        int keyHash = routingKey.hashCode();
        keyHashes[getIndex(queryCount)] = keyHash;
        timesMillis[getIndex(queryCount)] = nowMillis;
        queryCount++;
        // A lagging thread reads the queries more slowly than they arrive.
        long windowMillis = WINDOW_MILLIS + Math.min(environment.scheduler().getLagMillis(), BASELINE_MILLIS);
        if (queryCount < MIN_QUERY_COUNT
                || nowMillis - timesMillis[getIndex(queryCount - MIN_QUERY_COUNT)] > windowMillis) {
            return;
        }
        int recentCount = countQueries(keyHash, nowMillis, windowMillis);
        if (recentCount >= MIN_QUERY_COUNT
                && 2 * recentCount > countQueries(keyHash, nowMillis, windowMillis + BASELINE_MILLIS)
                && membership.getTable().size() >= Referral.MIN_TABLE_SIZE) {
            membership.reportCrowd(routingKey);
        }
    }

    private int countQueries(int keyHash, int nowMillis, long maxAgeMillis) {
        int count = 0;
        for (long sequence = queryCount - 1;
                sequence >= Math.max(0, queryCount - HISTORY_LENGTH)
                        && nowMillis - timesMillis[getIndex(sequence)] <= maxAgeMillis;
                sequence--) {
            count += keyHashes[getIndex(sequence)] == keyHash ? 1 : 0;
        }
        return count;
    }

    private static int getIndex(long sequence) {
        return (int) (sequence % HISTORY_LENGTH);
    }
}
