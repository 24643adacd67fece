package net.redwater.netdb.core.floodfill;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.overload.Share;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;

/** Decides for which keys a replica refers clients to proxies: those that were over their fair share a moment ago. */
final class ReferralPolicy {
    /** Congestion comes in bursts, and a client needs the referrals of several replicas at once. */
    private static final long RETENTION_MILLIS = 5000;

    private static final int MAX_KEY_COUNT = 64;

    private final Clock clock;
    private final Share lookupShare;
    private final Map<RoutingKey, Long> expiryMillisByKey = new HashMap<>();

    ReferralPolicy(Clock clock, Share lookupShare) {
        this.clock = clock;
        this.lookupShare = lookupShare;
    }

    boolean shouldRefer(RoutingKey routingKey) {
        if (!expiryMillisByKey.isEmpty()) {
            long nowMillis = clock.getMonotonicMillis();
            expiryMillisByKey.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
        }
        if (lookupShare.isOverFairShare(routingKey.suffix()) && expiryMillisByKey.size() < MAX_KEY_COUNT) {
            expiryMillisByKey.put(routingKey, clock.getMonotonicMillis() + RETENTION_MILLIS);
        }
        return !expiryMillisByKey.isEmpty() && expiryMillisByKey.containsKey(routingKey);
    }
}
