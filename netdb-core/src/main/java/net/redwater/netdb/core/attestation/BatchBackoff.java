package net.redwater.netdb.core.attestation;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.runtime.Backoff;

/**
 * Postpones one proxy's small batches of one key after a failed batch (O5). Failed lookups spread over all ranks of proxies, and one
 * batch a second from each of those exceeds the direct lookups of a key below the hot rate. That would keep its replicas saturated.
 */
final class BatchBackoff {
    /** This many queries since the previous batch end the delay, so the replicas' load is a fraction of the failing lookups' attempts. */
    static final int QUERIES_PER_BATCH = 16;

    /** With its jitter it ends within a batch window, so a single failed batch fails no later query. */
    private static final long INITIAL_DELAY_MILLIS = 3L * BatchWindow.MAX_MILLIS / 4;

    private static final long MAX_DELAY_MILLIS = 8 * INITIAL_DELAY_MILLIS;

    private final Backoff backoff;
    private long endMillis = Long.MIN_VALUE;
    private int queryCount;

    BatchBackoff(RandomGenerator random) {
        backoff = new Backoff(random, INITIAL_DELAY_MILLIS, MAX_DELAY_MILLIS);
    }

    void recordQuery() {
        queryCount = Math.min(QUERIES_PER_BATCH, queryCount + 1);
    }

    void recordBatch() {
        queryCount = 0;
    }

    boolean allowsBatch(long nowMillis) {
        return nowMillis >= endMillis || queryCount >= QUERIES_PER_BATCH;
    }

    /** A batch has failed unless {@code areQuorumsMet}. With a weaker read its clients ask further proxies, as they do without any. */
    void recordResult(boolean areQuorumsMet, long nowMillis) {
        if (areQuorumsMet) {
            backoff.reset();
            endMillis = Long.MIN_VALUE;
        } else {
            endMillis = nowMillis + backoff.generateDelayMillis();
        }
    }
}
