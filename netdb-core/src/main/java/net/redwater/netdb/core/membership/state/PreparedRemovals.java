package net.redwater.netdb.core.membership.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The first phase of a removal: the entries that this floodfill has agreed to remove (R15). Others may remove them on its word at
 * any time, so each stays stored until the outcome is known.
 */
public final class PreparedRemovals {
    private static final class PreparedRemoval {
        final Member member;
        /** The latest slot in which the member was due, on the monotonic clock. */
        long dueMillis;
        /** The latest slot in which the outcome was open, or polls could have undone the removal. */
        long unsettledMillis;

        boolean durable;

        PreparedRemoval(Member member, long nowMillis) {
            this.member = member;
            dueMillis = nowMillis;
            unsettledMillis = nowMillis;
        }
    }

    /** Covers the confirmations until the next slot, and the count in which a peer uses one. */
    private static final long MAX_CONFIRMATION_AGE_MILLIS = 2 * SlotSchedule.SLOT_MILLIS;

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final Map<Long, PreparedRemoval> removalsByPosition = new LinkedHashMap<>();

    public PreparedRemovals(MembershipContext context, LocalRoster local, MembershipStore store) {
        this.context = context;
        this.local = local;
        this.store = store;
    }

    public void load() {
        for (Member member :
                store.load(MembershipStore.RowKind.PREPARED_REMOVAL, bytes -> Member.read(new ByteReader(bytes)))) {
            removalsByPosition.put(member.getPosition(), new PreparedRemoval(member, context.getMonotonicMillis()));
        }
    }

    /** Agrees to the removal of {@code members} until the next slot. */
    public void prepareRemovals(Collection<Member> members) {
        for (Member member : members) {
            PreparedRemoval removal = removalsByPosition.get(member.getPosition());
            if (removal == null || !removal.member.hasSameTimes(member)) {
                removal = new PreparedRemoval(member, context.getMonotonicMillis());
                removalsByPosition.put(member.getPosition(), removal);
            }
            removal.dueMillis = context.getMonotonicMillis();
            if (!removal.durable) {
                PreparedRemoval written = removal;
                store.put(
                        MembershipStore.RowKind.PREPARED_REMOVAL,
                        member.getPosition(),
                        member.write(new ByteWriter()).toByteArray(),
                        durable -> written.durable = durable);
            }
        }
    }

    /** Returns whether the roster lists the member at {@code position}, although others may have removed it on this floodfill's word. */
    public boolean isPending(long position) {
        PreparedRemoval removal = removalsByPosition.get(position);
        return removal != null && removal.member.hasSameTimes(local.getRoster().findMember(position));
    }

    /** Returns whether a peer may count this floodfill toward the removal of the member at {@code position}. */
    public boolean isConfirmed(long position) {
        PreparedRemoval removal = removalsByPosition.get(position);
        return local.getRoster().findMember(position) == null
                ? local.isRecentlyConfirmed()
                : removal != null
                        && isPending(position)
                        && removal.durable
                        && context.getMonotonicMillis() - removal.dueMillis < SlotSchedule.SLOT_MILLIS;
    }

    /** Returns {@code table} without the members whose removal is pending. */
    public FloodfillTable getRemainingTable(FloodfillTable table) {
        return removalsByPosition.keySet().stream().noneMatch(this::isPending)
                ? table
                : FloodfillTable.of(table.getFloodfills().stream()
                        .filter(floodfill -> !isPending(floodfill.getPosition()))
                        .toList());
    }

    /** Returns the positions of the pending removals whose confirmations have all expired. */
    public List<Long> findExpiredPositions() {
        return removalsByPosition.keySet().stream().filter(this::isExpired).toList();
    }

    /** Withdraws the removal at {@code position}, unless it has been prepared again. */
    public void withdrawRemoval(long position) {
        if (isExpired(position)) {
            deleteRemoval(position);
        }
    }

    /** Deletes the removals that have been in the roster for a read lag in which over two thirds of the table were {@code reachable}. */
    public void deleteCompletedRemovals(boolean reachable) {
        long nowMillis = context.getMonotonicMillis();
        for (PreparedRemoval removal : List.copyOf(removalsByPosition.values())) {
            if (!reachable || isPending(removal.member.getPosition())) {
                removal.unsettledMillis = nowMillis;
            } else if (nowMillis - removal.unsettledMillis > SlotSchedule.MAX_READ_LAG_MILLIS) {
                deleteRemoval(removal.member.getPosition());
            }
        }
    }

    private boolean isExpired(long position) {
        PreparedRemoval removal = removalsByPosition.get(position);
        return removal != null
                && isPending(position)
                && context.getMonotonicMillis() - removal.dueMillis >= MAX_CONFIRMATION_AGE_MILLIS;
    }

    private void deleteRemoval(long position) {
        removalsByPosition.remove(position);
        store.delete(MembershipStore.RowKind.PREPARED_REMOVAL, position);
    }
}
