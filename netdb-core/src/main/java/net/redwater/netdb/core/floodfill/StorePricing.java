package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;

/**
 * The proof of work that this floodfill asks of stores. They are anonymous and their keys can be chosen, so neither
 * source nor key separates an attacker's stores from a victim's; only cost does.
 */
final class StorePricing {
    private static final double MAX_FREE_OCCUPANCY = 0.5;

    /** A lower price would cost less than the signature does. */
    private static final int MIN_BITS = 8;

    private static final long RAISE_INTERVAL_MILLIS = 250;
    private static final long DECAY_INTERVAL_MILLIS = 1000;

    /** After this many intervals without overload, the load price is 0 however high it was. */
    private static final int MAX_DECAY_COUNT = 8;

    private final Clock clock;
    private final RecordStore store;
    private int raisedBits;
    private long raisedAtMillis;

    StorePricing(Clock clock, RecordStore store) {
        this.clock = clock;
        this.store = store;
        raisedAtMillis = clock.getMonotonicMillis() - RAISE_INTERVAL_MILLIS;
    }

    /** Doubles the load price, because stores that paid it have exceeded the bandwidth or the disk's rate. */
    void recordOverload() {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - raisedAtMillis >= RAISE_INTERVAL_MILLIS) {
            raisedBits = Math.min(ProofOfWork.MAX_BITS, Math.max(MIN_BITS, getLoadPriceBits() + 1));
            raisedAtMillis = nowMillis;
        }
    }

    int getLoadPriceBits() {
        long decayCount = (clock.getMonotonicMillis() - raisedAtMillis) / DECAY_INTERVAL_MILLIS;
        return decayCount >= MAX_DECAY_COUNT || raisedBits - decayCount < MIN_BITS ? 0 : raisedBits - (int) decayCount;
    }

    int getPriceBits(RoutingKey routingKey, boolean addsLoad) {
        return Math.max(addsLoad ? getLoadPriceBits() : 0, getSpacePriceBits(routingKey));
    }

    /** Returns the price of the space for {@code routingKey}: nothing for a key that is held, and most for the last. */
    int getSpacePriceBits(RoutingKey routingKey) {
        int priceBits = computeSpacePriceBits(store.getOccupancy());
        return priceBits == 0 || store.isHeldKey(routingKey) ? 0 : priceBits;
    }

    /** Returns the price of the bytes by which {@code record} enlarges a held key. Its query has not shown that size. */
    int getGrowthPriceBits(RoutingKey routingKey, SignedRecord record) {
        return store.isHeldKey(routingKey) && store.isEnlarged(routingKey, record)
                ? computeSpacePriceBits(store.getByteOccupancy())
                : 0;
    }

    private static int computeSpacePriceBits(double occupancy) {
        double scarcity = (Math.min(1, occupancy) - MAX_FREE_OCCUPANCY) / (1 - MAX_FREE_OCCUPANCY);
        return scarcity <= 0 ? 0 : MIN_BITS + (int) Math.round(scarcity * (ProofOfWork.MAX_BITS - MIN_BITS));
    }
}
