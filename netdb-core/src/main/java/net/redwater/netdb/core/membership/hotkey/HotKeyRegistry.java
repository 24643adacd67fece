package net.redwater.netdb.core.membership.hotkey;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.wire.ByteReader;

/**
 * The hot keys for which a floodfill votes. It passes each notice that is news to it on to a few random floodfills, so a notice
 * reaches nearly all of them within seconds, and costs the key's replicas nothing. A sudden crowd cannot wait for the routers' next
 * polls, so it is pushed to them. See journal/hot-key-list.md and journal/sudden-crowds.md.
 */
public final class HotKeyRegistry {
    /** A floodfill misses a notice with a probability of e to the minus this. */
    private static final int FORWARD_COUNT = 5;

    /** Each further hop of a crowd's notice adds about a tenth to the replicas' queues. */
    private static final int CROWD_FORWARD_COUNT = 10;

    private static final long RENEWAL_MILLIS = 60_000;

    /** A renewal counts somewhat early, because other floodfills received the previous notice later than its signer. */
    private static final long MIN_RENEWAL_MILLIS = RENEWAL_MILLIS * 3 / 4;

    /** Outlasts one missed renewal. */
    private static final long RETENTION_MILLIS = RENEWAL_MILLIS * 5 / 2;

    /** Keeps one hostile witness from filling the list. */
    private static final int MAX_KEYS_PER_SIGNER = 2;

    /** Every router has polled within this time. */
    private static final long NEW_KEY_MILLIS = 30_000;

    /** Assumed for a sudden crowd: 128 proxies, which admit 76,000 lookups a second, and cost the replicas a batch each in 430 ms. */
    private static final int CROWD_LEVEL = 6;

    /** How long a crowd is listed unless a witness confirms it. */
    private static final long CROWD_RETENTION_MILLIS = 30_000;

    /** By then the proxies have reported a crowd's rate, and a witness replaces the assumed level. */
    private static final long CORRECTION_MILLIS = 4000;

    private static final long MIN_CORRECTION_MILLIS = CORRECTION_MILLIS * 3 / 4;

    /** A level within a factor of 2 is not worth a push. */
    private static final int MIN_PUSHED_LEVEL_CHANGE = 2;

    /** Anyone can imitate a crowd. Each costs at most two pushes, so at this rate they cost about as much as the polls. */
    private static final double CROWDS_PER_MILLISECOND = 1.0 / 20_000;

    private static final int CROWD_BURST_COUNT = 3;

    /**
     * @param assumed whether the level is that of a crowd, which no witness has measured yet
     * @param raisedAtMillis when the key reached its level
     * @param crowdAtMillis when a crowd was last reported for the key
     */
    private record Entry(
            int level,
            boolean assumed,
            RecordKey signerKey,
            long receivedAtMillis,
            long raisedAtMillis,
            long crowdAtMillis) {
        boolean isExpired(long nowMillis) {
            return nowMillis - receivedAtMillis >= (assumed ? CROWD_RETENTION_MILLIS : RETENTION_MILLIS);
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final Map<Integer, Entry> entriesByPrefix = new TreeMap<>();
    private final HotKeySubscribers subscribers;
    private final LeakyBucket recentCrowds;
    private final Counter acceptedCrowds;
    private long newKeysEndMillis = Long.MIN_VALUE;

    public HotKeyRegistry(MembershipContext context, LocalRoster local) {
        this.context = context;
        acceptedCrowds = context.environment()
                .metrics()
                .getCounter("hot_key_crowds", "Reports of a sudden crowd that this floodfill has accepted.");
        this.local = local;
        subscribers = new HotKeySubscribers(context.environment());
        recentCrowds = new LeakyBucket(CROWDS_PER_MILLISECOND, context.getMonotonicMillis());
    }

    public HotKeyList getList() {
        removeExpiredEntries();
        Map<Integer, Integer> levels = new TreeMap<>();
        entriesByPrefix.forEach((prefix, entry) -> levels.put(prefix, entry.level()));
        return new HotKeyList(levels);
    }

    /** Returns the hottest of the keys that some routers' polls have not brought yet. */
    public HotKeyList getNewKeys() {
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis >= newKeysEndMillis) {
            return HotKeyList.EMPTY;
        }
        Map<Integer, Integer> levels = new TreeMap<>();
        entriesByPrefix.entrySet().stream()
                .filter(entry -> nowMillis - entry.getValue().raisedAtMillis() < NEW_KEY_MILLIS)
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingInt(Entry::level).reversed().thenComparingLong(Entry::raisedAtMillis)))
                .limit(HotKeyList.MAX_NEW_KEY_COUNT)
                .forEach(entry -> levels.put(entry.getKey(), entry.getValue().level()));
        return new HotKeyList(levels);
    }

    /** Registers the router that has sent {@code poll} for pushes, and returns the secret for its vote. */
    public long addSubscriber(IncomingRequest poll) {
        return subscribers.addSubscriber(poll);
    }

    /** Announces that {@code routingKey} needs {@code proxyCount} proxies, if that is news and this floodfill is its witness. */
    public void reportHotKey(RoutingKey routingKey, int proxyCount) {
        // An overloaded witness misses queries, and would correct a crowd's level to a false, low one.
        long correctionMillis = context.admission().getPressure() > 0 ? CROWD_RETENTION_MILLIS / 2 : CORRECTION_MILLIS;
        int level = HotKeyList.computeLevel(proxyCount);
        if (isNews(routingKey.position(), level, RENEWAL_MILLIS, correctionMillis)) {
            signNotice(routingKey.position(), level);
        }
    }

    /** Announces a sudden crowd for {@code routingKey}, if that is news and within the rate limit. */
    public void reportCrowd(RoutingKey routingKey) {
        if (isCrowdNews(routingKey.position())) {
            signNotice(routingKey.position(), HotKeyNotice.CROWD);
        }
    }

    public void handleNotice(IncomingRequest request, ByteReader reader) {
        HotKeyNotice notice = HotKeyNotice.read(reader);
        long ageMillis = context.getWallMillis() - notice.wallMillis();
        boolean isNews = notice.level() == HotKeyNotice.CROWD
                ? isCrowdNews(notice.position())
                : isNews(notice.position(), notice.level(), MIN_RENEWAL_MILLIS, MIN_CORRECTION_MILLIS);
        if (isNews && Math.abs(ageMillis) <= context.getParameters().maxClockSkewMillis() + RENEWAL_MILLIS) {
            RecordKey signerKey = RecordKey.derive(context.getCrypto(), RecordType.ROUTER, notice.publicKey());
            if (maySign(signerKey, notice.position(), notice.level())
                    && notice.isAuthentic(
                            context.getCrypto(), context.getParameters().networkId())) {
                // Forwarded as it is, a notice that is about to expire would reach only its signer's choice of voters
                // (bug 731).
                boolean isCrowd = notice.level() == HotKeyNotice.CROWD;
                addNotice(signerKey, isCrowd ? createNotice(notice.position(), HotKeyNotice.CROWD) : notice);
            }
        }
        request.reply(MembershipMessage.EMPTY_PAYLOAD, null);
    }

    private void signNotice(long position, int noticeLevel) {
        RecordKey ownKey = context.identity().key();
        if (maySign(ownKey, position, noticeLevel)) {
            addNotice(ownKey, createNotice(position, noticeLevel));
        }
    }

    private HotKeyNotice createNotice(long position, int noticeLevel) {
        return HotKeyNotice.sign(
                context.getCrypto(),
                context.getParameters().networkId(),
                context.identity().signingKeyPair(),
                position,
                noticeLevel,
                context.getWallMillis());
    }

    private boolean isNews(long position, int level, long renewalMillis, long correctionMillis) {
        Entry entry = entriesByPrefix.get(HotKeyList.getPrefix(position));
        return entry == null
                || level > entry.level()
                || context.getMonotonicMillis() - entry.receivedAtMillis()
                        >= (entry.assumed() ? correctionMillis : renewalMillis);
    }

    /** A saturated floodfill reports a crowd late, which must not undo the correction of its level. */
    private boolean isCrowdNews(long position) {
        long nowMillis = context.getMonotonicMillis();
        Entry entry = entriesByPrefix.get(HotKeyList.getPrefix(position));
        return recentCrowds.getLevel(nowMillis) <= CROWD_BURST_COUNT - 1
                && (entry == null
                        || entry.isExpired(nowMillis)
                        || (entry.level() <= CROWD_LEVEL - MIN_PUSHED_LEVEL_CHANGE
                                && entry.crowdAtMillis() <= nowMillis - CROWD_RETENTION_MILLIS));
    }

    /** In a full list only a higher level displaces a key, which also bounds the notices that liars can have forwarded. */
    private boolean maySign(RecordKey signerKey, long position, int noticeLevel) {
        removeExpiredEntries();
        Entry listed = entriesByPrefix.get(HotKeyList.getPrefix(position));
        Collection<Entry> entries = entriesByPrefix.values();
        boolean hasRoom = listed != null
                || entries.size() < HotKeyList.MAX_KEY_COUNT
                || entries.stream().anyMatch(entry -> entry.level() < getListedLevel(noticeLevel));
        long signedCount = entries.stream()
                .filter(entry -> entry.signerKey().equals(signerKey))
                .count();
        return hasRoom
                && (signedCount < MAX_KEYS_PER_SIGNER
                        || (listed != null && listed.signerKey().equals(signerKey)))
                && (noticeLevel == HotKeyNotice.CROWD
                        ? local.getTable().contains(signerKey)
                        : local.getTable().getReplicas(new RoutingKey(position, 0)).getWitnesses().stream()
                                .anyMatch(witness -> witness.routerKey().equals(signerKey)));
    }

    private static int getListedLevel(int noticeLevel) {
        return noticeLevel == HotKeyNotice.CROWD ? CROWD_LEVEL : noticeLevel;
    }

    private void addNotice(RecordKey signerKey, HotKeyNotice notice) {
        int prefix = HotKeyList.getPrefix(notice.position());
        int level = getListedLevel(notice.level());
        boolean isCrowd = notice.level() == HotKeyNotice.CROWD;
        long nowMillis = context.getMonotonicMillis();
        Entry previous = entriesByPrefix.get(prefix);
        long raisedAtMillis = previous == null || level > previous.level() ? nowMillis : previous.raisedAtMillis();
        long previousCrowdAtMillis = previous == null ? Long.MIN_VALUE : previous.crowdAtMillis();
        entriesByPrefix.put(
                prefix,
                new Entry(
                        level,
                        isCrowd,
                        signerKey,
                        nowMillis,
                        raisedAtMillis,
                        isCrowd ? nowMillis : previousCrowdAtMillis));
        newKeysEndMillis = Math.max(newKeysEndMillis, raisedAtMillis + NEW_KEY_MILLIS);
        if (entriesByPrefix.size() > HotKeyList.MAX_KEY_COUNT) {
            entriesByPrefix.remove(Collections.min(
                            entriesByPrefix.entrySet(),
                            Map.Entry.comparingByValue(Comparator.comparingInt(Entry::level)))
                    .getKey());
        }
        List<Contact> peers = local.getTable()
                .drawContacts(
                        context.environment().random(),
                        isCrowd ? CROWD_FORWARD_COUNT : FORWARD_COUNT,
                        peer -> peer.getPosition() != context.getOwnPosition());
        if (!peers.isEmpty()) {
            context.sendToAll(
                    peers, notice.encode(), 1, MembershipContext.TIMEOUT_MILLIS, Priority.UPKEEP, response -> {});
        }
        if (isCrowd) {
            recentCrowds.addAmount(1, nowMillis);
            acceptedCrowds.increment();
        }
        if (isCrowd
                || (previous != null && previous.assumed() && previous.level() - level >= MIN_PUSHED_LEVEL_CHANGE)) {
            subscribers.pushEntry(prefix | level);
        }
    }

    private void removeExpiredEntries() {
        long nowMillis = context.getMonotonicMillis();
        entriesByPrefix.values().removeIf(entry -> entry.isExpired(nowMillis));
    }
}
