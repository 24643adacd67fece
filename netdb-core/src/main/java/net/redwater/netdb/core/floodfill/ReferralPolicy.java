package net.redwater.netdb.core.floodfill;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;

/** Decides for which keys a replica sends clients to proxies: those recently over their fair share or the rate limit. */
final class ReferralPolicy {
    /** What to do with one lookup query. */
    enum Action {
        ANSWER,
        ANSWER_AND_REFER,
        SHED
    }

    /** Congestion comes in bursts, and a client needs the referrals of several replicas at once. */
    private static final long REFERRAL_MILLIS = 5000;

    /** A longer queue makes replies late, and the resulting hedges and retransmissions displace the attestations. */
    private static final long MAX_QUEUE_DELAY_MILLIS = 50;

    private static final long SHEDDING_MILLIS = 1000;

    /** In a smaller table there are too few proxies to do better than the replicas. */
    private static final int MIN_SHEDDING_TABLE_SIZE = 48;

    private static final int MAX_KEY_COUNT = 64;

    private static final class HotKey {
        long referredUntilMillis;
        long shedUntilMillis = Long.MIN_VALUE;
        long proxiedUntilMillis = Long.MIN_VALUE;
    }

    private final Clock clock;
    private final LoadControl loadControl;
    private final MembershipView membership;
    private final KeyRateMonitor rateMonitor;
    private final Map<RoutingKey, HotKey> hotKeys = new HashMap<>();

    ReferralPolicy(Clock clock, LoadControl loadControl, MembershipView membership, int maxKeyQueriesPerSecond) {
        this.clock = clock;
        this.loadControl = loadControl;
        this.membership = membership;
        rateMonitor = new KeyRateMonitor(maxKeyQueriesPerSecond);
    }

    Action selectAction(RoutingKey routingKey) {
        long nowMillis = clock.getMonotonicMillis();
        boolean overLimit = rateMonitor.recordQuery(routingKey, nowMillis)
                || loadControl.getShare(TrafficClass.LOOKUP).isOverFairShare(routingKey.suffix());
        if (!overLimit && hotKeys.isEmpty()) {
            return Action.ANSWER;
        }
        hotKeys.values().removeIf(entry -> Math.max(entry.referredUntilMillis, entry.proxiedUntilMillis) <= nowMillis);
        if (overLimit && hotKeys.size() < MAX_KEY_COUNT) {
            hotKeys.computeIfAbsent(routingKey, unused -> new HotKey()).referredUntilMillis =
                    nowMillis + REFERRAL_MILLIS;
        }
        HotKey hotKey = hotKeys.get(routingKey);
        if (hotKey == null) {
            return Action.ANSWER;
        }
        if (loadControl.getQueueDelayMillis() > MAX_QUEUE_DELAY_MILLIS
                && membership.getTable().size() >= MIN_SHEDDING_TABLE_SIZE) {
            hotKey.shedUntilMillis = nowMillis + SHEDDING_MILLIS;
        }
        if (nowMillis < hotKey.shedUntilMillis) {
            return Action.SHED;
        }
        return nowMillis < hotKey.referredUntilMillis ? Action.ANSWER_AND_REFER : Action.ANSWER;
    }

    /** Keeps a hot key sheddable while its crowd is at the proxies, because that crowd can return all at once. */
    void recordAttestQuery(RoutingKey routingKey) {
        HotKey hotKey = hotKeys.get(routingKey);
        if (hotKey != null) {
            hotKey.proxiedUntilMillis = clock.getMonotonicMillis() + REFERRAL_MILLIS;
        }
    }
}
