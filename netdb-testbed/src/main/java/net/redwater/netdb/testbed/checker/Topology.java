package net.redwater.netdb.testbed.checker;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Which routers can exchange datagrams, and which can be hops of a tunnel.
 *
 * @param joinMicros maps a router index to its first start, which is 0 for the initial routers
 */
record Topology(List<Partition> partitions, IntToLongFunction joinMicros, IntPredicate isFirewalled) {
    /** A period in which no datagram passes between the members and the other routers. */
    record Partition(Period period, BitSet memberIndexes) {}

    /** Returns whether a partition separates the two routers at any time in the range. */
    boolean areSeparated(int firstIndex, int secondIndex, long startMicros, long endMicros) {
        for (Partition partition : partitions) {
            if (partition.period().overlaps(startMicros, endMicros)
                    && partition.memberIndexes().get(firstIndex)
                            != partition.memberIndexes().get(secondIndex)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code relay} can be a hop of the origin's tunnels throughout the range. */
    boolean canRelay(RouterTimeline relay, int originIndex, long startMicros, long endMicros) {
        return relay.index() != originIndex
                && !isFirewalled.test(relay.index())
                && joinMicros.applyAsLong(relay.index()) <= startMicros
                && !relay.isStopped(startMicros, endMicros)
                && !areSeparated(originIndex, relay.index(), startMicros, endMicros);
    }
}
