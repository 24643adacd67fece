package net.redwater.netdb.core.collection;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map in insertion order that evicts its oldest entry when it exceeds {@code maxSize}. */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
    private static final long serialVersionUID = 1;

    private final int maxSize;

    public BoundedMap(int maxSize) {
        this.maxSize = maxSize;
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
        return size() > maxSize;
    }
}
