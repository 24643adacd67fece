package net.redwater.netdb.core.client;

import net.redwater.netdb.core.tunnel.TunnelManager;

/**
 * How much a router's client identities may use. One setting and the heap determine all of it; see journal/gateway.md.
 *
 * @param maxCallCount the calls in progress of the whole router
 * @param maxVersionCount the pairs of identity and key whose version the router remembers (R2)
 */
public record ClientLimits(int maxCallCount, int maxVersionCount) {
    /** About what a first hop with the default bandwidth carries within the deadline of a call. */
    private static final int CALLS_PER_FIRST_HOP = 8192;

    /** The limits with the default setting and a small heap. No router has lower ones. */
    public static final ClientLimits DEFAULT =
            new ClientLimits(TunnelManager.MIN_FIRST_HOP_COUNT * CALLS_PER_FIRST_HOP, 360_000);

    /** A call in flight takes about a quarter of this. */
    private static final int HEAP_BYTES_PER_CALL = 16 * 1024;

    /** A version takes up to 115 bytes, so a full memory takes under a quarter of the heap. */
    private static final int HEAP_BYTES_PER_VERSION = 512;

    /** More than a loop can look up within the retention of a service. */
    private static final int MAX_VERSION_COUNT = 32_000_000;

    /** Returns the limits of a router whose heap may grow to {@code maxHeapBytes}. */
    public static ClientLimits derive(int firstHopCount, long maxHeapBytes) {
        long callCount = Math.min((long) firstHopCount * CALLS_PER_FIRST_HOP, maxHeapBytes / HEAP_BYTES_PER_CALL);
        long versionCount = Math.min(MAX_VERSION_COUNT, maxHeapBytes / HEAP_BYTES_PER_VERSION);
        return new ClientLimits(
                (int) Math.max(DEFAULT.maxCallCount, callCount), (int) Math.max(DEFAULT.maxVersionCount, versionCount));
    }

    /** Returns the heap that the earlier answers of one identity may take: 2 MiB by default, and up to 16 MiB on a gateway. */
    long getMaxRecentAnswerBytes() {
        return 512L * getMaxIdentityCallCount();
    }

    /** Returns the calls in progress of one identity, which leaves most of the router's to the others. */
    public int getMaxIdentityCallCount() {
        return maxCallCount / 4;
    }
}
