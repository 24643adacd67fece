package net.redwater.netdb.core.client;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/** The keys that one identity looks up through proxies (R12). They are record keys, so they stay hot across a rotation. */
final class HotKeys {
    private static final int MAX_KEY_COUNT = 64;

    // The range spreads out the return of a crowd to the replicas, which refer it again if it is still too large.
    private static final long MIN_RETENTION_MILLIS = 30_000;
    private static final long MAX_RETENTION_MILLIS = 90_000;

    /** A proxy that gave a valid answer. It is reused only through the same tunnel, so that it links no two tunnels. */
    record KnownProxy(Contact contact, Tunnel tunnel, int windowMillis) {}

    private record Entry(long expiryMillis, @Nullable KnownProxy proxy) {}

    private final Environment environment;
    private final Map<RecordKey, Entry> entries = new BoundedMap<>(MAX_KEY_COUNT);

    HotKeys(Environment environment) {
        this.environment = environment;
    }

    boolean isHot(RecordKey key) {
        return findEntry(key) != null;
    }

    @Nullable
    KnownProxy findProxy(RecordKey key) {
        Entry entry = findEntry(key);
        return entry == null ? null : entry.proxy();
    }

    /** Adds {@code key} or replaces its proxy. The expiry is never extended, so no proxy can keep a client. */
    void putKey(RecordKey key, @Nullable KnownProxy proxy) {
        Entry entry = findEntry(key);
        long expiryMillis = entry != null
                ? entry.expiryMillis()
                : environment.clock().getMonotonicMillis()
                        + environment.random().nextLong(MIN_RETENTION_MILLIS, MAX_RETENTION_MILLIS);
        entries.put(key, new Entry(expiryMillis, proxy));
    }

    void removeKey(RecordKey key) {
        entries.remove(key);
    }

    private @Nullable Entry findEntry(RecordKey key) {
        if (entries.isEmpty()) {
            return null;
        }
        long nowMillis = environment.clock().getMonotonicMillis();
        entries.values().removeIf(entry -> entry.expiryMillis() <= nowMillis);
        return entries.get(key);
    }
}
