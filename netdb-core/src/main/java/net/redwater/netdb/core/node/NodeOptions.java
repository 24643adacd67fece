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
 * @param endpointFixed whether the operator has stated {@code endpoint}, so that no observed address replaces it
 * @param bandwidthBytesPerSecond the limit on everything the router sends, IP and UDP headers included
 * @param maxRecordCount how many records the router holds as a floodfill before it refuses new keys (R9)
 * @param membershipCache shared by all routers of one process
 */
public record NodeOptions(
        Endpoint endpoint,
        boolean endpointFixed,
        Reachability reachability,
        FloodfillMode floodfillMode,
        long bandwidthBytesPerSecond,
        int maxRecordCount,
        MembershipCache membershipCache) {
    public static final long UNLIMITED_BANDWIDTH = LoadControl.UNLIMITED_BANDWIDTH;

    /**
     * New keys cost proof of work above half of the limit, and the busiest senior of the target network holds up to 5,000
     * records, or twice that when all keys rotate at once (journal/full-size-simulation.md).
     */
    public static final int DEFAULT_MAX_RECORD_COUNT = 20_000;

    /** Creates the options of a router whose {@code endpoint} is its socket's own. */
    public NodeOptions(
            Endpoint endpoint,
            Reachability reachability,
            FloodfillMode floodfillMode,
            long bandwidthBytesPerSecond,
            int maxRecordCount,
            MembershipCache membershipCache) {
        this(endpoint, false, reachability, floodfillMode, bandwidthBytesPerSecond, maxRecordCount, membershipCache);
    }
}
