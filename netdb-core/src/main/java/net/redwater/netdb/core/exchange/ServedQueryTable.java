package net.redwater.netdb.core.exchange;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The queries whose fan-outs may still be running, bounded by memory. Eviction is oldest first and needs no timer. An
 * evicted query can still be answered, but its attachment and its upload can no longer be transferred.
 */
final class ServedQueryTable {
    /** Holds the queries of 0.6 s at 20,000 lookups a second with 700-byte records: time enough for their pulls. */
    static final int MAX_BYTES = 16 << 20;

    /** An estimate of the heap that an entry takes without its datagram, payload, reply and blobs. */
    private static final int ENTRY_OVERHEAD_BYTES = 448;

    private final Clock clock;
    private final Map<Key, TableEntry> entries = new LinkedHashMap<>();
    private long byteCount;

    /** No entry expires before this time. */
    private long minExpiryMillis = Long.MIN_VALUE;

    /** Peers choose both fields. Being comparable keeps lookups logarithmic even if they make hash codes collide. */
    record Key(Endpoint source, int queryId) implements Comparable<Key> {
        private static final Comparator<Key> ORDER =
                Comparator.comparingInt(Key::queryId).thenComparing(Key::source);

        @Override
        public int compareTo(Key other) {
            return ORDER.compare(this, other);
        }
    }

    private static final class TableEntry {
        final ServedQuery query;
        long expiresAtMillis;
        long byteCount;

        TableEntry(ServedQuery query, long expiresAtMillis) {
            this.query = query;
            this.expiresAtMillis = expiresAtMillis;
        }
    }

    ServedQueryTable(Clock clock) {
        this.clock = clock;
    }

    @Nullable
    ServedQuery findQuery(Key key) {
        evictEntries();
        TableEntry entry = entries.get(key);
        return entry == null ? null : entry.query;
    }

    /** Adds a query under a {@code key} that is not in the table. */
    void addQuery(Key key, ServedQuery query, int datagramBytes) {
        entries.put(key, new TableEntry(query, clock.getMonotonicMillis() + Request.MAX_TIMEOUT_MILLIS));
        chargeMemory(key, ENTRY_OVERHEAD_BYTES + datagramBytes + query.getPayload().length);
    }

    void removeQuery(Key key) {
        TableEntry entry = entries.remove(key);
        if (entry != null) {
            byteCount -= entry.byteCount;
        }
    }

    void chargeMemory(Key key, int addedBytes) {
        TableEntry entry = entries.get(key);
        if (entry != null) {
            entry.byteCount += addedBytes;
            byteCount += addedBytes;
        }
    }

    private void evictEntries() {
        long nowMillis = clock.getMonotonicMillis();
        if (byteCount <= MAX_BYTES && nowMillis < minExpiryMillis) {
            return;
        }
        while (!entries.isEmpty()) {
            Map.Entry<Key, TableEntry> first = entries.entrySet().iterator().next();
            Key key = first.getKey();
            TableEntry oldest = first.getValue();
            if (byteCount <= MAX_BYTES && nowMillis < oldest.expiresAtMillis) {
                minExpiryMillis = oldest.expiresAtMillis;
                return;
            }
            entries.remove(key);
            if (byteCount <= MAX_BYTES && oldest.query.isDirectTransferPending(PathDelay.MAX_MILLIS)) {
                // Its sender may be behind a slow path (O4).
                oldest.expiresAtMillis = nowMillis + Request.MAX_TIMEOUT_MILLIS;
                entries.put(key, oldest);
            } else {
                byteCount -= oldest.byteCount;
            }
        }
    }
}
