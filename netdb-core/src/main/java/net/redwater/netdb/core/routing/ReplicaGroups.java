package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.RecordKey;

/** The two overlapping groups that hold a routing key, each closest first. {@link QuorumPolicy} counts over them. */
public record ReplicaGroups(List<Contact> closest, List<Contact> senior) {
    public static final int GROUP_SIZE = 8;

    public static final int CLOSEST_GROUP = 1;
    public static final int SENIOR_GROUP = 2;

    /** The {@link #getGroupMask group mask} of a member of both groups. */
    public static final int ALL_GROUPS = CLOSEST_GROUP | SENIOR_GROUP;

    private static final int WITNESS_COUNT = 4;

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

    /** Returns the groups that have the floodfill at {@code position}: bit 0 for the closest group, bit 1 for the senior one. */
    public int getGroupMask(long position) {
        return (hasPosition(closest, position) ? CLOSEST_GROUP : 0)
                | (hasPosition(senior, position) ? SENIOR_GROUP : 0);
    }

    /**
     * Returns whether the answer of the replica at {@code position} counts toward a read (R7): {@code readyGroupMask} must have
     * each group in which it is counted. Otherwise its table lags, or it is catching up.
     */
    public boolean isAnswerCounted(long position, int readyGroupMask) {
        return (getGroupMask(position) & ~readyGroupMask) == 0;
    }

    public List<Contact> getWitnesses() {
        return senior.subList(0, Math.min(WITNESS_COUNT, senior.size()));
    }

    private static boolean hasPosition(List<Contact> group, long position) {
        for (Contact member : group) {
            if (member.getPosition() == position) {
                return true;
            }
        }
        return false;
    }
}
