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
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;

/**
 * The hot keys for which a floodfill votes. It passes each notice that is news to it on to a few random floodfills, so a notice
 * reaches nearly all of them within seconds, and costs the key's replicas nothing. See journal/hot-key-list.md.
 */
public final class HotKeyRegistry {
    /** A floodfill misses a notice with a probability of e to the minus this. */
    private static final int FORWARD_COUNT = 5;

    private static final long RENEWAL_MILLIS = 60_000;

    /** A renewal counts somewhat early, because other floodfills received the previous notice later than its signer. */
    private static final long MIN_RENEWAL_MILLIS = RENEWAL_MILLIS * 3 / 4;

    /** Outlasts one missed renewal. */
    private static final long RETENTION_MILLIS = RENEWAL_MILLIS * 5 / 2;

    /** Keeps one hostile witness from filling the list. */
    private static final int MAX_KEYS_PER_SIGNER = 2;

    /** Every router has polled within this time. */
    private static final long NEW_KEY_MILLIS = 30_000;

    /** {@code raisedAtMillis} is when the key reached its level. */
    private record Entry(int level, RecordKey signerKey, long receivedAtMillis, long raisedAtMillis) {}

    private final MembershipContext context;
    private final LocalRoster local;
    private final Map<Integer, Entry> entriesByPrefix = new TreeMap<>();
    private long newKeysEndMillis = Long.MIN_VALUE;

    public HotKeyRegistry(MembershipContext context, LocalRoster local) {
        this.context = context;
        this.local = local;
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

    /** Announces that {@code routingKey} needs {@code proxyCount} proxies, if that is news and this floodfill is its witness. */
    public void reportHotKey(RoutingKey routingKey, int proxyCount) {
        long position = routingKey.position();
        int level = HotKeyList.computeLevel(proxyCount);
        RecordKey ownKey = context.identity().key();
        if (isNews(position, level, RENEWAL_MILLIS) && maySign(ownKey, position, level)) {
            addNotice(
                    ownKey,
                    HotKeyNotice.sign(
                            context.getCrypto(),
                            context.getParameters().networkId(),
                            context.identity().signingKeyPair(),
                            position,
                            level,
                            context.getWallMillis()));
        }
    }

    public void handleNotice(IncomingRequest request, ByteReader reader) {
        HotKeyNotice notice = HotKeyNotice.read(reader);
        request.reply(MembershipMessage.EMPTY_PAYLOAD, null);
        long ageMillis = context.getWallMillis() - notice.wallMillis();
        if (isNews(notice.position(), notice.level(), MIN_RENEWAL_MILLIS)
                && Math.abs(ageMillis) <= context.getParameters().maxClockSkewMillis() + RENEWAL_MILLIS) {
            RecordKey signerKey = RecordKey.derive(context.getCrypto(), RecordType.ROUTER, notice.publicKey());
            if (maySign(signerKey, notice.position(), notice.level())
                    && notice.isAuthentic(
                            context.getCrypto(), context.getParameters().networkId())) {
                addNotice(signerKey, notice);
            }
        }
    }

    private boolean isNews(long position, int level, long minAgeMillis) {
        Entry entry = entriesByPrefix.get(HotKeyList.getPrefix(position));
        return entry == null
                || level > entry.level()
                || context.getMonotonicMillis() - entry.receivedAtMillis() >= minAgeMillis;
    }

    /** In a full list only a higher level displaces a key, which also bounds the notices that liars can have forwarded. */
    private boolean maySign(RecordKey signerKey, long position, int level) {
        removeExpiredEntries();
        Entry listed = entriesByPrefix.get(HotKeyList.getPrefix(position));
        Collection<Entry> entries = entriesByPrefix.values();
        boolean hasRoom = listed != null
                || entries.size() < HotKeyList.MAX_KEY_COUNT
                || entries.stream().anyMatch(entry -> entry.level() < level);
        long signedCount = entries.stream()
                .filter(entry -> entry.signerKey().equals(signerKey))
                .count();
        return hasRoom
                && (signedCount < MAX_KEYS_PER_SIGNER
                        || (listed != null && listed.signerKey().equals(signerKey)))
                && local.getTable().getReplicas(new RoutingKey(position, 0)).getWitnesses().stream()
                        .anyMatch(witness -> witness.routerKey().equals(signerKey));
    }

    private void addNotice(RecordKey signerKey, HotKeyNotice notice) {
        int prefix = HotKeyList.getPrefix(notice.position());
        long nowMillis = context.getMonotonicMillis();
        Entry previous = entriesByPrefix.get(prefix);
        long raisedAtMillis =
                previous == null || notice.level() > previous.level() ? nowMillis : previous.raisedAtMillis();
        entriesByPrefix.put(prefix, new Entry(notice.level(), signerKey, nowMillis, raisedAtMillis));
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
                        FORWARD_COUNT,
                        peer -> peer.getPosition() != context.getOwnPosition());
        if (!peers.isEmpty()) {
            context.sendToAll(
                    peers, notice.encode(), 1, MembershipContext.TIMEOUT_MILLIS, Priority.UPKEEP, response -> {});
        }
    }

    private void removeExpiredEntries() {
        long nowMillis = context.getMonotonicMillis();
        entriesByPrefix.values().removeIf(entry -> nowMillis - entry.receivedAtMillis() >= RETENTION_MILLIS);
    }
}
