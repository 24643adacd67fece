package net.redwater.netdb.core.catchup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** This floodfill's share of the key space, and its peers, in every table that a publisher may be using (R8). */
public final class Placement {
    private static final int REMOTE_PEER_COUNT = 8;

    private final MembershipView membership;
    private final RecordKey routerKey;
    private List<FloodfillTable> tables = List.of();
    private List<ReplicaRange> ranges = List.of();

    public Placement(MembershipView membership, RecordKey routerKey) {
        this.membership = membership;
        this.routerKey = routerKey;
    }

    public long getPosition() {
        return routerKey.getPosition();
    }

    private boolean isSelf(Contact contact) {
        return contact.routerKey().equals(routerKey);
    }

    /**
     * Returns whether readers may stop asking this floodfill before publishers do: when it has opted out, or has been or
     * may have been removed, which takes longer than its table stays writable, or is about to be.
     * A removal needs no notice only because the floodfill confirms nothing by then (R8).
     */
    public boolean isLeaving() {
        List<FloodfillTable> writeTables = membership.getWriteTables();
        return isListingUnconfirmed()
                || membership.isOptedOut()
                || !writeTables.get(writeTables.size() - 1).contains(routerKey);
    }

    /** Returns whether this floodfill is listed and volunteers, but {@link #isLeaving} holds until a later poll. */
    public boolean isAwaitingPoll() {
        return isListingUnconfirmed()
                && !membership.isOptedOut()
                && membership.getTable().contains(routerKey);
    }

    private boolean isListingUnconfirmed() {
        return !membership.isWritable() || membership.isRemovalUnsettled();
    }

    /**
     * Returns whether this floodfill has just joined a group of {@code routingKey} whose removed and silent members may still
     * serve reads behind a partition. No save counts in the previous table then, but a publisher that has started since does not
     * know that table (R8). The other side of a split reads in the common table for as long as the split lasts (R15).
     */
    public boolean isHandoverUnsafe(RoutingKey routingKey) {
        FloodfillTable table = membership.getTable();
        for (FloodfillTable previousTable : membership.getWriteTables()) {
            if (previousTable.equals(table)) {
                break;
            }
            if (hasJoinedReadableGroups(
                    routingKey,
                    previousTable,
                    member -> !table.contains(member.routerKey()) || membership.isSilent(member.getPosition()))) {
                return true;
            }
        }
        FloodfillTable commonTable = membership.getCommonTable();
        return !commonTable.equals(table)
                && hasJoinedReadableGroups(
                        routingKey, commonTable, member -> membership.mayBeSeparated(member.getPosition()));
    }

    /**
     * Returns whether this floodfill has joined a group since {@code previousTable}, in which the separated members make a read. If the
     * groups have shrunk, every member takes over from the removed ones.
     */
    private boolean hasJoinedReadableGroups(
            RoutingKey routingKey, FloodfillTable previousTable, Predicate<Contact> isSeparated) {
        ReplicaGroups previous = previousTable.getReplicas(routingKey);
        ReplicaGroups current = membership.getTable().getReplicas(routingKey);
        int joinedMask = CatchUpRules.getGapGroupMask(
                previous.getGroupMask(getPosition()),
                current.getGroupMask(getPosition()),
                current.closest().size() < previous.closest().size());
        return joinedMask != 0 && QuorumPolicy.isRead(previous, isSeparated);
    }

    /**
     * Returns whether every publisher counts {@code nextTable} already, because it is current and only adds members that were
     * activated long ago (R8). A member of an earlier table is an exception: other routers may have removed it too.
     */
    boolean isKnownToPublishers(FloodfillTable previousTable, FloodfillTable nextTable) {
        List<FloodfillTable> earlierTables = membership.getWriteTables().stream()
                .takeWhile(table -> !table.equals(previousTable))
                .toList();
        return membership.areActivationsKnownToAll()
                && nextTable.equals(membership.getTable())
                && previousTable.findMissingIn(nextTable).isEmpty()
                && nextTable.findMissingIn(previousTable).stream()
                        .map(member -> member.contact().routerKey())
                        .noneMatch(key -> earlierTables.stream().anyMatch(table -> table.contains(key)));
    }

    /** Returns for how long no version has been saved in {@code previous}, because of members that have just been removed as lost. */
    long getSaveFreeMillis(ReplicaGroups previous) {
        ToLongFunction<Contact> getMillis = member -> membership.getSaveFreeMillis(member.getPosition());
        return CatchUpRules.startsAtLoss(previous, member -> getMillis.applyAsLong(member) > 0)
                ? previous.getMembers().stream().mapToLong(getMillis).max().orElseThrow()
                : 0;
    }

    public boolean isTableExpired() {
        return membership.getTableState() == TableState.EXPIRED;
    }

    public ReplicaRange getRange(FloodfillTable table) {
        return table.contains(routerKey) ? table.getRange(routerKey.getPosition()) : ReplicaRange.EMPTY;
    }

    /** Returns the groups of {@code routingKey} to which this floodfill belongs in the current table. */
    public int getGroupMask(RoutingKey routingKey) {
        return membership.getTable().getReplicas(routingKey).getGroupMask(getPosition());
    }

    /** Polls early if a peer's table gives this floodfill more than its own does, because that peer's catch-up waits for it (R7). */
    public void checkExpectedRange(ReplicaRange expectedRange) {
        if (!getRange(membership.getTable()).covers(expectedRange)) {
            membership.checkForChanges();
        }
    }

    public boolean isWriteReplica(RoutingKey routingKey) {
        List<FloodfillTable> writeTables = membership.getWriteTables();
        if (!writeTables.equals(tables)) {
            tables = List.copyOf(writeTables);
            ranges = tables.stream().map(this::getRange).toList();
        }
        return ranges.stream().anyMatch(range -> range.contains(routingKey));
    }

    /** Returns the other replicas of {@code routingKey}, those of the newest table first. */
    public List<Contact> getWritePeers(RoutingKey routingKey) {
        return ReplicaGroups.findMembers(membership.getWriteTables(), routingKey).stream()
                .filter(member -> !isSelf(member))
                .limit(Request.MAX_TARGETS)
                .toList();
    }

    /**
     * Returns the other floodfills that hold a key of {@code range} in the current table, and a few fixed ones elsewhere. Those
     * remember this floodfill's write counter when all replicas of its keys have failed together (R7).
     */
    public List<Contact> findPeers(ReplicaRange range) {
        FloodfillTable table = membership.getTable();
        Set<Contact> peers = new LinkedHashSet<>(table.findReplicas(range));
        if (!range.isEmpty()) {
            // The complement of the position is the farthest point under XOR distance.
            table.findClosest(~getPosition(), peers.size() + REMOTE_PEER_COUNT).stream()
                    .filter(contact -> !peers.contains(contact))
                    .limit(REMOTE_PEER_COUNT)
                    .toList()
                    .forEach(peers::add);
        }
        return peers.stream().filter(contact -> !isSelf(contact)).toList();
    }

    /** Returns the floodfill at {@code position} in the newest write table that has one. */
    public @Nullable Contact findContact(long position) {
        Contact contact = null;
        for (FloodfillTable table : membership.getWriteTables()) {
            Floodfill floodfill = table.findFloodfill(position);
            contact = floodfill == null ? contact : floodfill.contact();
        }
        return contact;
    }

    /** Also finds a removed floodfill that has returned, which is a candidate for over 15 s before it is listed again. */
    public @Nullable Contact findFormerReplica(long position) {
        Contact contact = findContact(position);
        return contact == null ? membership.findCandidate(position) : contact;
    }

    public boolean isSentByFloodfill(IncomingRequest request, long position) {
        Contact contact = findContact(position);
        return contact != null && request.isSentBy(contact);
    }

    public boolean isSentByFloodfill(IncomingRequest request) {
        return membership.getWriteTables().stream().anyMatch(table -> table.hasEncryptionKey(request.getSessionKey()));
    }
}
