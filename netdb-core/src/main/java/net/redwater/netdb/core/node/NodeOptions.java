package net.redwater.netdb.core.node;

import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * One router's own settings.
 *
 * @param endpoint the address to advertise, or the socket's own if {@code reachability} is to be tested
 * @param endpointFixed whether the operator has stated {@code endpoint}, so that no observed address replaces it
 * @param bandwidthBytesPerSecond the limit on everything the router sends, IP and UDP headers included
 * @param maxRecordCount how many records the router holds as a floodfill before it refuses new keys (R9)
 * @param heapBytes the heap that the router may use, which limits the bytes of those records
 * @param firstHopCount how many sticky first hops it has
 * @param membershipCache shared by all routers of one process
 */
public record NodeOptions(
        Endpoint endpoint,
        boolean endpointFixed,
        Reachability reachability,
        FloodfillMode floodfillMode,
        long bandwidthBytesPerSecond,
        int maxRecordCount,
        long heapBytes,
        int firstHopCount,
        ConnectionOptions connection,
        MembershipCache membershipCache) {
    public static final long UNLIMITED_BANDWIDTH = LoadControl.UNLIMITED_BANDWIDTH;

    /** New keys cost proof of work above half of this. With 1.5 million services, the fullest of 2,500 floodfills holds up to 37,000. */
    public static final int DEFAULT_MAX_RECORD_COUNT = 80_000;

    /** Creates the options of a router that has the launcher's heap and the default first hops. */
    public NodeOptions(
            Endpoint endpoint,
            boolean endpointFixed,
            Reachability reachability,
            FloodfillMode floodfillMode,
            long bandwidthBytesPerSecond,
            int maxRecordCount,
            MembershipCache membershipCache) {
        this(
                endpoint,
                endpointFixed,
                reachability,
                floodfillMode,
                bandwidthBytesPerSecond,
                maxRecordCount,
                StoreLimits.DEFAULT_HEAP_BYTES,
                TunnelManager.MIN_FIRST_HOP_COUNT,
                ConnectionOptions.NONE,
                membershipCache);
    }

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

    public NodeOptions withHeapBytes(long newHeapBytes) {
        return new NodeOptions(
                endpoint,
                endpointFixed,
                reachability,
                floodfillMode,
                bandwidthBytesPerSecond,
                maxRecordCount,
                newHeapBytes,
                firstHopCount,
                connection,
                membershipCache);
    }

    public NodeOptions withConnection(ConnectionOptions newConnection) {
        return new NodeOptions(
                endpoint,
                endpointFixed,
                reachability,
                floodfillMode,
                bandwidthBytesPerSecond,
                maxRecordCount,
                heapBytes,
                firstHopCount,
                newConnection,
                membershipCache);
    }
}
