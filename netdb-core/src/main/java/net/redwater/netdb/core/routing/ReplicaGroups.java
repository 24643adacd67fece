package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.RecordKey;

/**
 * The two overlapping groups that hold a routing key, each closest first, and their quorums.
 *
 * <p>A group of n tolerates f = (n - 1) / 3 faults. A write reaches n - f and a read 2f + 1, so they share f + 1
 * members, one of them honest: 6 and 5 in a full group.
 */
public record ReplicaGroups(List<Contact> closest, List<Contact> senior) {
    public static final int GROUP_SIZE = 8;

    /** The fewest replicas on which an unconfirmed operation may finish (R6). */
    public static final int MIN_REPLICA_COUNT = 3;

    private static final int WITNESS_COUNT = 4;
    private static final int WITNESS_READ_COUNT = 2;
    private static final int WITNESS_WRITE_COUNT = 3;

    /** Returns each replica of {@code routingKey} in any of {@code tables} once, as the last table lists it. */
    public static List<Contact> findMembers(List<FloodfillTable> tables, RoutingKey routingKey) {
        Map<RecordKey, Contact> members = new LinkedHashMap<>();
        for (int index = tables.size() - 1; index >= 0; index--) {
            tables.get(index)
                    .getReplicas(routingKey)
                    .getMembers()
                    .forEach(member -> members.putIfAbsent(member.routerKey(), member));
        }
        return List.copyOf(members.values());
    }

    public static Quorum getReadQuorum(List<Contact> group) {
        return new Quorum(group, 2 * getMaxFaultCount(group) + 1);
    }

    public static Quorum getWriteQuorum(List<Contact> group) {
        return new Quorum(group, Math.max(MIN_REPLICA_COUNT, group.size() - getMaxFaultCount(group)));
    }

    /** Returns f + 1 of {@code group}: the fewest members among which one is honest. */
    public static Quorum getWeakQuorum(List<Contact> group) {
        return new Quorum(group, getMaxFaultCount(group) + 1);
    }

    public static int getMaxFaultCount(List<Contact> group) {
        return (group.size() - 1) / 3;
    }

    /** Returns the closest group, then the seniors outside it. */
    public List<Contact> getMembers() {
        List<Contact> members = new ArrayList<>(closest);
        for (Contact member : senior) {
            if (!closest.contains(member)) {
                members.add(member);
            }
        }
        return members;
    }

    public List<Contact> getWitnesses() {
        return senior.subList(0, Math.min(WITNESS_COUNT, senior.size()));
    }

    /** Returns what a confirmed read needs (R5). */
    public List<Quorum> getReadQuorums() {
        return List.of(new Quorum(getWitnesses(), WITNESS_READ_COUNT), getReadQuorum(closest));
    }

    /** Returns what a confirmed write needs (R4). */
    public List<Quorum> getWriteQuorums() {
        return List.of(
                new Quorum(getWitnesses(), WITNESS_WRITE_COUNT), getWriteQuorum(closest), getWriteQuorum(senior));
    }
}
