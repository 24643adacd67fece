package net.redwater.netdb.core.node;

import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * One router's own settings.
 *
 * @param endpoint the address to advertise, or the socket's own if {@code reachability} is to be tested
 * @param bandwidthBytesPerSecond the limit on everything the router sends, IP and UDP headers included
 * @param maxRecordCount how many records the router holds as a floodfill before it refuses new keys (R9)
 * @param maxKeyQueriesPerSecond the queries for one key that the router has time for; referrals begin at half of it
 * @param membershipCache shared by all routers of one process
 */
public record NodeOptions(
        Endpoint endpoint,
        Reachability reachability,
        FloodfillMode floodfillMode,
        long bandwidthBytesPerSecond,
        int maxRecordCount,
        int maxKeyQueriesPerSecond,
        MembershipCache membershipCache) {
    public static final long UNLIMITED_BANDWIDTH = LoadControl.UNLIMITED_BANDWIDTH;

    /**
     * New keys cost proof of work above half of the limit, and the busiest senior of the target network holds up to 5,000
     * records, or twice that when all keys rotate at once (journal/full-size-simulation.md).
     */
    public static final int DEFAULT_MAX_RECORD_COUNT = 20_000;

    /** About a third of what one dedicated core answers. */
    public static final int DEFAULT_MAX_KEY_QUERIES_PER_SECOND = 4000;

    /** Below this rate, proxies' batches are too small to save the replicas any work. */
    public static final int MIN_KEY_QUERIES_PER_SECOND = 50;

    /** Creates options with {@link #DEFAULT_MAX_KEY_QUERIES_PER_SECOND}. */
    public NodeOptions(
            Endpoint endpoint,
            Reachability reachability,
            FloodfillMode floodfillMode,
            long bandwidthBytesPerSecond,
            int maxRecordCount,
            MembershipCache membershipCache) {
        this(
                endpoint,
                reachability,
                floodfillMode,
                bandwidthBytesPerSecond,
                maxRecordCount,
                DEFAULT_MAX_KEY_QUERIES_PER_SECOND,
                membershipCache);
    }

    public NodeOptions withMaxKeyQueriesPerSecond(int limit) {
        return new NodeOptions(
                endpoint, reachability, floodfillMode, bandwidthBytesPerSecond, maxRecordCount, limit, membershipCache);
    }
}
