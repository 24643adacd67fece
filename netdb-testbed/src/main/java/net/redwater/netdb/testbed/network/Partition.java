package net.redwater.netdb.testbed.network;

import java.util.BitSet;

/**
 * An interval during which no datagram passes between the members and the other routers.
 *
 * @param memberIndexes the router indexes on one side; must not be modified afterwards
 * @param fromMicros the start, inclusive
 * @param untilMicros the end, exclusive
 */
public record Partition(BitSet memberIndexes, long fromMicros, long untilMicros) {
    boolean separates(int firstIndex, int secondIndex, long nowMicros) {
        return nowMicros >= fromMicros
                && nowMicros < untilMicros
                && memberIndexes.get(firstIndex) != memberIndexes.get(secondIndex);
    }
}
