package net.redwater.netdb.testbed.plan;

import java.util.List;
import net.redwater.netdb.core.runtime.SeededRandom;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Finds the index of an endpoint in a list. Both ends of every datagram do that, so it is an open-addressing table that a search
 * reads one cache line of, where a {@code HashMap} needs four. Immutable.
 */
final class EndpointIndex {
    /** The two halves of the address, and then the index plus 1 above the port. An empty slot is all 0. */
    private static final int SLOT_LONGS = 3;

    private final int slotCount;
    private final long[] slots;

    /** The last of equal {@code endpoints} counts. */
    EndpointIndex(List<Endpoint> endpoints) {
        slotCount = 4 * Integer.highestOneBit(endpoints.size() + 1);
        slots = new long[SLOT_LONGS * slotCount];
        for (int index = 0; index < endpoints.size(); index++) {
            Endpoint endpoint = endpoints.get(index);
            int offset = findOffset(endpoint);
            slots[offset] = endpoint.addressHigh();
            slots[offset + 1] = endpoint.addressLow();
            slots[offset + 2] = ((index + 1L) << Integer.SIZE) | endpoint.port();
        }
    }

    /** Returns -1 if the list does not contain {@code endpoint}. */
    int findIndex(Endpoint endpoint) {
        return (int) (slots[findOffset(endpoint) + 2] >>> Integer.SIZE) - 1;
    }

    /** Returns the offset of the slot that holds {@code endpoint}, or else of the empty one that would. */
    private int findOffset(Endpoint endpoint) {
        long hash = SeededRandom.deriveSeed(endpoint.addressHigh() + endpoint.addressLow(), endpoint.port());
        for (int slotIndex = (int) hash; ; slotIndex++) {
            int offset = SLOT_LONGS * (slotIndex & (slotCount - 1));
            if (slots[offset + 2] == 0
                    || ((int) slots[offset + 2] == endpoint.port()
                            && slots[offset + 1] == endpoint.addressLow()
                            && slots[offset] == endpoint.addressHigh())) {
                return offset;
            }
        }
    }
}
