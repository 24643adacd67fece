package net.redwater.netdb.core.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** One router's counters. They have no labels, so they cannot carry a key or an address. */
public final class Metrics {
    private final Map<String, Counter> counters = new LinkedHashMap<>();

    /** Returns the counter {@code name}, which is in snake case, without the exporter's prefix and suffix. */
    public Counter getCounter(String name, String help) {
        return counters.computeIfAbsent(name, unused -> new Counter(name, help));
    }

    public Collection<Counter> getCounters() {
        return Collections.unmodifiableCollection(counters.values());
    }
}
