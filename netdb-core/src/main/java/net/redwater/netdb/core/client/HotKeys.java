package net.redwater.netdb.core.client;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.PoolKind;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/** The keys that one identity looks up through proxies (R12). They are record keys, so they stay hot across a rotation. */
final class HotKeys {
    private static final int MAX_KEY_COUNT = 64;

    /** Every answer renews or withdraws a referral, so this matters only to an identity that has stopped asking. */
    private static final long RETENTION_MILLIS = 20 * 60_000;

    /** What is assumed of replicas that refuse the key, and so state no numbers. */
    private static final Referral ASSUMED_REFERRAL = new Referral(64, 100);

    /** A last relay can forge refusals, to recognize the identity's next lookup of the key by its route. */
    private static final long ASSUMED_RETENTION_MILLIS = 30_000;

    private static final long FALLBACK_INTERVAL_MILLIS = 30_000;

    /** Sybils that own the closest group give some batches their quorum, and the next lookup would then need a second attempt. */
    private static final int TWO_ANSWER_LOOKUP_COUNT = 3;

    private static final int MAX_ROUTE_COUNT = PoolKind.CLIENT.getMaxTunnelCount();

    /**
     * How the last proxied lookup through one tunnel succeeded. It is reused only through that tunnel, so that neither
     * the choice of proxies nor the known version links two tunnels.
     *
     * @param proxyCount the referral's count when the proxies were drawn
     */
    record Route(
            List<Contact> proxies,
            int proxyCount,
            int windowMillis,
            @Nullable SignedRecord record) {
        static final Route NONE = new Route(List.of(), 0, 0, null);

        Route withoutProxies() {
            return new Route(List.of(), 0, windowMillis, record);
        }

        VersionStamp getKnownStamp() {
            return record == null ? VersionStamp.NONE : record.getStamp();
        }
    }

    private static final class Entry {
        /** By the relays of the tunnel, so that a closed tunnel is not retained. */
        final Map<List<RecordKey>, Route> routes = new BoundedMap<>(MAX_ROUTE_COUNT);

        /** The tunnels whose last relay has responded without a valid answer. */
        final Set<List<RecordKey>> failedTunnels = Collections.newSetFromMap(new BoundedMap<>(MAX_ROUTE_COUNT));

        Referral referral = Referral.NONE;
        long expiryMillis;
        int listedProxyCount;
        /** How many further lookups ask for two answers, even if one suffices. */
        int twoAnswerLookupCount;

        long nextFallbackMillis = Long.MIN_VALUE;
    }

    private final Environment environment;
    private final Map<RecordKey, Entry> entries = new BoundedMap<>(MAX_KEY_COUNT);

    private HotKeyList newKeys = HotKeyList.EMPTY;

    HotKeys(Environment environment) {
        this.environment = environment;
    }

    Referral getReferral(RecordKey key) {
        Entry entry = findEntry(key);
        return entry == null ? Referral.NONE : entry.referral;
    }

    Route getRoute(RecordKey key, Tunnel tunnel) {
        Entry entry = findEntry(key);
        return entry == null ? Route.NONE : entry.routes.getOrDefault(tunnel.getRelayKeys(), Route.NONE);
    }

    /** Returns how many proxies' answers the recent lookups of {@code key} needed. */
    int getAnswerCount(RecordKey key) {
        Entry entry = findEntry(key);
        return entry == null || entry.twoAnswerLookupCount == 0 ? 1 : 2;
    }

    /** Records what the replicas have stated, so no proxy can keep a client. A key that is cold overrules the list of hot keys. */
    void putReferral(RecordKey key, Referral referral) {
        putEntry(key, referral, referral.isHot() ? RETENTION_MILLIS : ASSUMED_RETENTION_MILLIS);
    }

    /** Adds {@code key} with {@link #ASSUMED_REFERRAL}, unless it is hot already. */
    void assumeReferral(RecordKey key) {
        if (!getReferral(key).isHot()) {
            putEntry(key, ASSUMED_REFERRAL, ASSUMED_RETENTION_MILLIS);
        }
    }

    /** Records the new hot keys that the answers to one lookup name. They reach an identity long before its router's next poll. */
    void recordVotes(List<HotKeyList> votes) {
        newKeys = newKeys.applyVotes(votes);
    }

    /**
     * Adds a key that the router's {@code polledKeys} or the latest answers list. What its replicas have stated prevails, unless the
     * listing has risen since, as it does in a sudden crowd.
     */
    void adoptListing(RecordKey key, RoutingKey routingKey, HotKeyList polledKeys) {
        int listedProxyCount = Math.max(polledKeys.getProxyCount(routingKey), newKeys.getProxyCount(routingKey));
        if (listedProxyCount == 0) {
            return;
        }
        Entry entry = findEntry(key);
        // A listed count is rounded up to a power of 2.
        if (entry == null
                || (listedProxyCount > entry.listedProxyCount && listedProxyCount >= 2 * entry.referral.proxyCount())) {
            entry = putEntry(key, new Referral(listedProxyCount, 100), ASSUMED_RETENTION_MILLIS);
        }
        entry.listedProxyCount = listedProxyCount;
    }

    /** Saves the {@code route} of a successful lookup. Does nothing unless {@code key} is hot. */
    void putRoute(RecordKey key, Tunnel tunnel, Route route) {
        Entry entry = findEntry(key);
        if (entry != null) {
            entry.routes.put(tunnel.getRelayKeys(), route);
            entry.twoAnswerLookupCount =
                    route.proxies().size() > 1 ? TWO_ANSWER_LOOKUP_COUNT : Math.max(0, entry.twoAnswerLookupCount - 1);
            entry.nextFallbackMillis = Long.MIN_VALUE;
        }
    }

    /**
     * Returns whether a lookup may ask the replicas as proxies. That helps against faulty proxies, but if the proxies fail because a
     * crowd has saturated the replicas, it keeps them so. Only a success allows another soon.
     */
    boolean tryAcquireFallback(RecordKey key) {
        Entry entry = findEntry(key);
        long nowMillis = environment.clock().getMonotonicMillis();
        if (entry == null || nowMillis < entry.nextFallbackMillis) {
            return false;
        }
        entry.nextFallbackMillis = nowMillis + FALLBACK_INTERVAL_MILLIS;
        return true;
    }

    /** Records that the fallback has led to a successful direct lookup of {@code key}. */
    void restoreFallback(RecordKey key) {
        Entry entry = findEntry(key);
        if (entry != null) {
            entry.nextFallbackMillis = Long.MIN_VALUE;
        }
    }

    /** Returns whether the last relay of {@code tunnel} may choose the proxies. It would keep choosing a near one that lies. */
    boolean mayLastRelayChoose(RecordKey key, Tunnel tunnel) {
        Entry entry = findEntry(key);
        return entry == null || !entry.failedTunnels.contains(tunnel.getRelayKeys());
    }

    void recordFailedResponse(RecordKey key, Tunnel tunnel) {
        Entry entry = findEntry(key);
        if (entry != null) {
            entry.failedTunnels.add(tunnel.getRelayKeys());
        }
    }

    /** Forgets the proxies of {@code route}, unless a concurrent lookup has replaced them. */
    void removeProxies(RecordKey key, Tunnel tunnel, Route route) {
        Entry entry = findEntry(key);
        if (entry != null
                && !route.proxies().isEmpty()
                && getRoute(key, tunnel).proxies().equals(route.proxies())) {
            entry.routes.put(tunnel.getRelayKeys(), route.withoutProxies());
        }
    }

    private Entry putEntry(RecordKey key, Referral referral, long retentionMillis) {
        // Removed first, so that the entry becomes the newest.
        Entry entry = Objects.requireNonNullElseGet(entries.remove(key), Entry::new);
        entry.referral = referral;
        entry.expiryMillis = environment.clock().getMonotonicMillis() + retentionMillis;
        entries.put(key, entry);
        return entry;
    }

    private @Nullable Entry findEntry(RecordKey key) {
        if (entries.isEmpty()) {
            return null;
        }
        long nowMillis = environment.clock().getMonotonicMillis();
        entries.values().removeIf(entry -> entry.expiryMillis <= nowMillis);
        return entries.get(key);
    }
}
