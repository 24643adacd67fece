package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.attestation.AttestQuery;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Decides how much of a key's load a replica sends to how many proxies, and when it refuses the key's lookups. */
final class ReferralPolicy {
    /** A longer queue makes replies late, and the resulting hedges and retransmissions displace the attestations. */
    private static final long MAX_QUEUE_DELAY_MILLIS = 50;

    private static final long CONGESTION_RETENTION_MILLIS = 1000;

    /** Clients follow the median replica, so one with a thinner uplink must bear more than its own limit. */
    private static final double SHEDDING_LOAD_FACTOR = 2;

    /** Other keys and stores share a congested uplink, so a key is hot at this fraction of the usual rate. */
    private static final double CONGESTED_RATE_FRACTION = 0.25;

    private static final int ANSWERS_PER_RETRY = 2;

    /** A busy proxy reports its lookups at least this often. */
    private static final int RATE_WINDOW_MILLIS = 1000;

    /** Shedding has to begin before a sudden crowd has filled the uplink's queue. */
    private static final int DIRECT_RATE_WINDOW_MILLIS = 200;

    private final Clock clock;
    private final LoadControl loadControl;
    private final MembershipView membership;
    private final KeyCapacity capacity;
    private final KeyRateMonitor rateMonitor;
    private final KeyRateMonitor directRateMonitor;
    private long congestedUntilMillis = Long.MIN_VALUE;

    ReferralPolicy(Clock clock, LoadControl loadControl, MembershipView membership, KeyCapacity capacity) {
        this.clock = clock;
        this.loadControl = loadControl;
        this.membership = membership;
        this.capacity = capacity;
        rateMonitor = new KeyRateMonitor(capacity::getDirectRate, RATE_WINDOW_MILLIS);
        directRateMonitor = new KeyRateMonitor(capacity::getDirectRate, DIRECT_RATE_WINDOW_MILLIS);
    }

    /** Counts a direct lookup of {@code record}, which is null for a missing key, and returns the referral for it. */
    Referral recordLookup(RoutingKey routingKey, @Nullable SignedRecord record) {
        return createReferral(routingKey, rateMonitor.recordLookup(routingKey, clock.getMonotonicMillis()), record);
    }

    /** Counts the lookups that {@code proxy} reports, and returns the referral for its batch. */
    Referral recordAttestQuery(AttestQuery query, Endpoint proxy, @Nullable SignedRecord record) {
        return createReferral(
                query.challenge().routingKey(),
                rateMonitor.recordProxiedLookups(
                        query.challenge().routingKey(), proxy, query.lookupCount(), clock.getMonotonicMillis()),
                record);
    }

    HotKeyList getNewHotKeys() {
        return membership.getNewHotKeys();
    }

    /** Counts a direct lookup, and returns whether to refuse it. */
    boolean shouldShedLookup(RoutingKey routingKey) {
        double directRate = directRateMonitor.recordLookup(routingKey, clock.getMonotonicMillis());
        return directRate > SHEDDING_LOAD_FACTOR * capacity.getDirectRate() && isCongested();
    }

    /** Returns whether the uplink or the processor has had a queue recently, and the network has proxies that can relieve it. */
    private boolean isCongested() {
        long nowMillis = clock.getMonotonicMillis();
        if ((loadControl.getQueueDelayMillis() > MAX_QUEUE_DELAY_MILLIS || loadControl.getPressure() > 0)
                && membership.getTable().size() >= Referral.MIN_TABLE_SIZE) {
            congestedUntilMillis = nowMillis + CONGESTION_RETENTION_MILLIS;
        }
        return nowMillis < congestedUntilMillis;
    }

    /**
     * At n times the limit, an n-th of the limit stays direct. So a key just above the limit is hardly slowed, and the
     * direct lookups of a hotter one make room for its attestations.
     */
    private Referral createReferral(RoutingKey routingKey, double lookupsPerSecond, @Nullable SignedRecord record) {
        double loadFactor = lookupsPerSecond / capacity.getDirectRate() / (isCongested() ? CONGESTED_RATE_FRACTION : 1);
        if (loadFactor <= 1) {
            return Referral.NONE;
        }
        double proxiedFraction = 1 - 1 / (loadFactor * loadFactor);
        // Direct lookups that congestion fails come to the proxies as retries, on top of a crowd that may be growing.
        double retriesPerSecond = isCongested() ? directRateMonitor.getRate(routingKey, clock.getMonotonicMillis()) : 0;
        double proxyCount = (lookupsPerSecond + ANSWERS_PER_RETRY * retriesPerSecond)
                * proxiedFraction
                / capacity.getPlannedProxyRate(record == null ? 0 : record.getBytes().length);
        int proxiedPercent = (int) Math.round(100 * proxiedFraction);
        Referral referral =
                new Referral((int) Math.min(Referral.MAX_PROXY_COUNT, Math.ceil(proxyCount)), proxiedPercent);
        if (lookupsPerSecond > capacity.getDirectRate() && membership.getTable().size() >= Referral.MIN_TABLE_SIZE) {
            membership.reportHotKey(routingKey, referral.proxyCount());
        }
        return referral;
    }
}
