package net.redwater.netdb.core.presence;

import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The operator's choices that presence acts on.
 *
 * @param endpoint advertised as it is if {@code reachability} is public and the address is no wildcard
 * @param ipv6Endpoint the second endpoint of a dual-stack router, or null
 * @param endpointFixed whether the operator has stated {@code endpoint}, which is then the only one that is advertised
 */
public record PresenceSettings(
        Endpoint endpoint,
        boolean endpointFixed,
        Reachability reachability,
        FloodfillMode floodfillMode,
        long bandwidthBytesPerSecond,
        @Nullable Endpoint ipv6Endpoint,
        int firstHopCount) {
    /** Returns whether the external address must be learned from floodfills. */
    boolean requiresAddressDiscovery() {
        return reachability == Reachability.UNKNOWN || (reachability == Reachability.PUBLIC && endpoint.isWildcard());
    }
}
