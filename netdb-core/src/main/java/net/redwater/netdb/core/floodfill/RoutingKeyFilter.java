package net.redwater.netdb.core.floodfill;

import java.util.BitSet;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.RoutingKey;

/** A Bloom filter of routing keys that grows to 16 KB, and then has 2% false positives with 10,000 keys. */
final class RoutingKeyFilter {
    private static final int INDEX_BITS = 17;

    private final BitSet bits = new BitSet(0);

    /** Secret and odd, so that keys cannot be chosen to collide with a victim's. */
    private final long multiplier;

    RoutingKeyFilter(RandomGenerator random) {
        multiplier = random.nextLong() | 1;
    }

    void addKey(RoutingKey routingKey) {
        bits.set(computeIndex(routingKey.position()));
        bits.set(computeIndex(routingKey.suffix()));
    }

    boolean mayContain(RoutingKey routingKey) {
        return bits.get(computeIndex(routingKey.position())) && bits.get(computeIndex(routingKey.suffix()));
    }

    private int computeIndex(long value) {
        return (int) ((value * multiplier) >>> (Long.SIZE - INDEX_BITS));
    }
}
