package net.redwater.netdb.core.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Admits each expiring query once, and only near the time in its nonce (R13). Otherwise a last relay could keep the
 * queries that it was given, send them later, and watch the record change by the size and timing of the replies.
 *
 * <p>Fingerprints are kept in Bloom filters, which have no false negatives. They are never overfilled, because
 * {@link #MAX_QUERIES_PER_SECOND} bounds what is added, so a flood of queries has no effect once it has ended.
 */
final class ReplayGuard {
    /** How much the time in a nonce may precede the request, to mask the error of the origin's estimate of the time. */
    static final int MAX_BACKDATING_MILLIS = 2000;

    /** The backdating, the nonce's resolution, the way through the tunnel, and the fan-out's timeout. */
    static final int MAX_TRANSIT_MILLIS = MAX_BACKDATING_MILLIS + 1000 + 2000 + Request.MAX_TIMEOUT_MILLIS;

    /** The caller refuses queries beyond this rate, which takes 24 MiB with the default clock skew. */
    static final int MAX_QUERIES_PER_SECOND = 25_000;

    private static final int MIN_FILTER_CAPACITY = 1 << 8;
    private static final int MAX_FILTER_CAPACITY = 1 << 19;

    /**
     * These give a full filter 0.3 false positives in a million. A false positive drops a query and all its retransmissions, so a
     * replica misses a store (bug 780).
     */
    private static final int BITS_PER_FINGERPRINT = 32;

    private static final int PROBE_COUNT = 16;

    /** That of a 64-bit linear congruential generator, whose high bits are the indexes of a fingerprint's probes. */
    private static final long PROBE_MULTIPLIER = 6364136223846793005L;

    private final Clock clock;
    private final LongSupplier networkTimeMillis;
    private final long maxClockSkewMillis;
    private long startMillis;
    private LongSupplier medianLagMillis = () -> 0;

    /** Oldest first. Only the newest is added to. */
    private final Deque<BloomFilter> filters = new ArrayDeque<>(0);

    private int totalCapacity;

    private static final class BloomFilter {
        final int capacity;
        final long[] words;
        int count;
        long lastAdditionMillis;

        BloomFilter(int capacity) {
            this.capacity = capacity;
            words = new long[capacity * BITS_PER_FINGERPRINT / Long.SIZE];
        }

        boolean mayContain(long fingerprint) {
            long probeState = fingerprint;
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                probeState = advanceProbeState(probeState);
                int bitIndex = getBitIndex(probeState);
                if ((words[bitIndex / Long.SIZE] & (1L << bitIndex)) == 0) {
                    return false;
                }
            }
            return true;
        }

        void addFingerprint(long fingerprint, long nowMillis) {
            long probeState = fingerprint;
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                probeState = advanceProbeState(probeState);
                int bitIndex = getBitIndex(probeState);
                words[bitIndex / Long.SIZE] |= 1L << bitIndex;
            }
            count++;
            lastAdditionMillis = nowMillis;
        }

        /** Double hashing would use only 25 bits of the fingerprint in the smallest filter, and its probe sequences overlap. */
        private static long advanceProbeState(long probeState) {
            return probeState * PROBE_MULTIPLIER + 1;
        }

        private int getBitIndex(long probeState) {
            return (int) (((probeState >>> Integer.SIZE) * words.length * Long.SIZE) >>> Integer.SIZE);
        }
    }

    ReplayGuard(Clock clock, LongSupplier networkTimeMillis, long maxClockSkewMillis) {
        this.clock = clock;
        this.networkTimeMillis = networkTimeMillis;
        this.maxClockSkewMillis = maxClockSkewMillis;
        startMillis = clock.getMonotonicMillis();
    }

    /** Declares that no earlier process had this identity, so that no query has been answered before. */
    void recordFirstStart() {
        startMillis = Long.MIN_VALUE / 2;
    }

    void setMedianLagSupplier(LongSupplier supplier) {
        medianLagMillis = supplier;
    }

    /** Returns false if the query has expired. That needs no key, since a forged nonce fails the decryption anyway. */
    boolean isTimely(long nonce) {
        if (!QueryNonces.isExpiring(nonce)) {
            return true;
        }
        long ageMillis = networkTimeMillis.getAsLong() - QueryNonces.getTimeMillis(nonce);
        // Each estimate of the time may be off by one skew. A query that is older than this process may have been
        // answered by the previous one, whose filters are lost, but a new one looks as old as its origin's estimate is
        // behind.
        long excessMillis = ageMillis - (clock.getMonotonicMillis() - startMillis);
        return ageMillis >= -2 * maxClockSkewMillis
                && ageMillis <= getMaxAgeMillis()
                && (excessMillis <= 0 || excessMillis <= Math.min(maxClockSkewMillis, medianLagMillis.getAsLong()));
    }

    /** A forward step of most floodfills ages no query, and an origin learns of it only at its next poll. */
    private long getMaxAgeMillis() {
        long maxAgeMillis = maxClockSkewMillis + MAX_TRANSIT_MILLIS;
        long advanceMillis = clock.getRecentAdjustmentMillis(maxAgeMillis) - clock.getDisputedOffsetMillis();
        return maxAgeMillis + Math.max(0, Math.min(maxClockSkewMillis, advanceMillis));
    }

    /** Records an authentic, timely, expiring query, and returns false if it may have been recorded before. */
    boolean addFingerprint(long fingerprint) {
        long nowMillis = clock.getRunningMillis();
        // A nonce is timely for three skews, and for one more if the estimate of the network's time moves.
        long retentionMillis = 4 * maxClockSkewMillis + MAX_TRANSIT_MILLIS;
        while (!filters.isEmpty() && nowMillis - filters.getFirst().lastAdditionMillis > retentionMillis) {
            totalCapacity -= filters.removeFirst().capacity;
        }
        for (BloomFilter filter : filters) {
            if (filter.mayContain(fingerprint)) {
                return false;
            }
        }
        if (filters.isEmpty() || filters.getLast().count == filters.getLast().capacity) {
            int capacity = Math.max(
                    MIN_FILTER_CAPACITY, Math.min(MAX_FILTER_CAPACITY, Integer.highestOneBit(totalCapacity / 2)));
            filters.addLast(new BloomFilter(capacity));
            totalCapacity += capacity;
        }
        filters.getLast().addFingerprint(fingerprint, nowMillis);
        return true;
    }
}
