package net.redwater.netdb.core.floodfill;

import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.Endpoint;

/** This floodfill's share of the key space, and its peers, in every table that a publisher may be using (R8). */
final class Placement {
    private final MembershipView membership;
    private final RecordKey routerKey;
    private List<FloodfillTable> tables = List.of();
    private List<ReplicaRange> ranges = List.of();

    Placement(MembershipView membership, RecordKey routerKey) {
        this.membership = membership;
        this.routerKey = routerKey;
    }

    private boolean isSelf(Contact contact) {
        return contact.routerKey().equals(routerKey);
    }

    /**
     * Returns whether readers may stop asking this floodfill before publishers do: when it is cut off (R15), has opted out,
     * or has been removed. A removal needs no advance notice only because the floodfill confirms nothing by then (R8).
     */
    boolean isLeaving() {
        List<FloodfillTable> writeTables = membership.getWriteTables();
        return membership.isIsolated()
                || membership.isOptedOut()
                || !writeTables.get(writeTables.size() - 1).contains(routerKey);
    }

    /** Returns a routing key to which this floodfill is the closest in any table. */
    RoutingKey getNearestKey() {
        return new RoutingKey(routerKey.getPosition(), 0);
    }

    ReplicaRange getRange(FloodfillTable table) {
        return table.contains(routerKey) ? table.getRange(routerKey.getPosition()) : ReplicaRange.EMPTY;
    }

    /** Returns the ranges in the current table and in the scheduled ones, in that order, without the empty ones. */
    List<ReplicaRange> getCurrentAndScheduledRanges() {
        return membership.getWriteTables().stream()
                .dropWhile(table -> !table.equals(membership.getTable()))
                .map(this::getRange)
                .filter(range -> !range.isEmpty())
                .toList();
    }

    boolean isWriteReplica(RoutingKey routingKey) {
        List<FloodfillTable> writeTables = membership.getWriteTables();
        if (!writeTables.equals(tables)) {
            tables = List.copyOf(writeTables);
            ranges = tables.stream().map(this::getRange).toList();
        }
        return ranges.stream().anyMatch(range -> range.contains(routingKey));
    }

    /** Returns the other replicas of {@code routingKey}, those of the newest table first. */
    List<Contact> getWritePeers(RoutingKey routingKey) {
        return ReplicaGroups.findMembers(membership.getWriteTables(), routingKey).stream()
                .filter(member -> !isSelf(member))
                .limit(Request.MAX_TARGETS)
                .toList();
    }

    /** Returns the other floodfills that hold a key of {@code range} in one of {@code sourceTables}. */
    List<Contact> findPeers(List<FloodfillTable> sourceTables, ReplicaRange range) {
        return sourceTables.stream()
                .flatMap(table -> table.findReplicas(range).stream())
                .distinct()
                .filter(contact -> !isSelf(contact))
                .toList();
    }

    /** Returns whether the floodfill at {@code position} has the endpoint {@code source}. */
    boolean isFloodfill(long position, Endpoint source) {
        return membership.getWriteTables().stream()
                .map(table -> table.findFloodfill(position))
                .anyMatch(floodfill ->
                        floodfill != null && floodfill.contact().endpoint().equals(source));
    }

    boolean isFloodfill(Endpoint source) {
        return membership.hasFloodfillAt(source);
    }
}
