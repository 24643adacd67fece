package net.redwater.netdb.core.membership.roster;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A thread-safe memo of a pure function that keeps a result only while something else refers to it. */
final class WeakValueCache<K, V> {
    private static final int MAX_ENTRY_COUNT = 1 << 16;

    private final Map<K, ValueReference<V>> entries = new ConcurrentHashMap<>();
    private final ReferenceQueue<V> collectedValues = new ReferenceQueue<>();

    private static final class ValueReference<V> extends WeakReference<V> {
        private final Object key;

        ValueReference(Object key, V value, ReferenceQueue<V> queue) {
            super(value, queue);
            this.key = key;
        }
    }

    /** Returns the value of {@code key}, which must not refer to that value. {@code factory} runs without a lock. */
    V getOrCreate(K key, Supplier<V> factory) {
        ValueReference<V> reference = entries.get(key);
        V cached = reference == null ? null : reference.get();
        if (cached != null) {
            return cached;
        }
        V created = factory.get();
        evictEntries();
        V winner = entries.merge(
                        key,
                        new ValueReference<>(key, created, collectedValues),
                        (existing, added) -> existing.get() == null ? added : existing)
                .get();
        return winner == null ? created : winner;
    }

    private void evictEntries() {
        while (collectedValues.poll() instanceof ValueReference<?> collected) {
            entries.remove(collected.key, collected);
        }
        // Many keys can lead to one long-lived value, so garbage collection alone is no bound.
        if (entries.size() >= MAX_ENTRY_COUNT) {
            entries.clear();
        }
    }
}
