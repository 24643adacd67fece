package net.redwater.netdb.core.membership.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.redwater.netdb.core.collection.SortedIndex;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a removal: the entries that this floodfill has agreed to remove (R15). Others may remove them on its word at
 * any time, so each stays stored until the outcome is known.
 */
public final class PreparedRemovals {
    private static final SortedIndex<PreparedRemoval> NO_REMOVALS =
            SortedIndex.createEmpty(removal -> removal.position, removal -> 0);

    private enum State {
        PREPARED,
        /** Prepared only after the loss timeout, so the lost members have had no confirmation of it. */
        PREPARED_AFTER_LOSS,
        /** The member is vouched for again, but a minority may lack it until their polls have listed it. */
        WITHDRAWN;

        MembershipStore.RowKind getRowKind() {
            return this == WITHDRAWN
                    ? MembershipStore.RowKind.WITHDRAWN_REMOVAL
                    : MembershipStore.RowKind.PREPARED_REMOVAL;
        }
    }

    private static final class PreparedRemoval {
        final Member member;
        final long position;
        final State state;
        /** The latest slot in which the member was due, on the monotonic clock. */
        long dueMillis;
        /** The latest slot in which the outcome was open, or polls could have undone the removal. */
        long unsettledMillis;

        boolean durable;

        PreparedRemoval(Member member, State state, long nowMillis) {
            this.member = member;
            position = member.getPosition();
            this.state = state;
            dueMillis = nowMillis;
            unsettledMillis = nowMillis;
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final Map<Long, PreparedRemoval> removalsByPosition = new LinkedHashMap<>();

    /** Those of the removals whose entries {@code indexedRoster} lists. Each count asks for hundreds, and each tick for all. */
    private SortedIndex<PreparedRemoval> listedRemovals = NO_REMOVALS;

    private @Nullable Roster indexedRoster;

    public PreparedRemovals(MembershipContext context, LocalRoster local, MembershipStore store) {
        this.context = context;
        this.local = local;
        this.store = store;
    }

    public void load() {
        // A crash can leave both rows of a member, and the prepared one is the safe one to keep.
        for (State state : List.of(State.WITHDRAWN, State.PREPARED)) {
            store.load(state.getRowKind(), bytes -> decodeRemoval(bytes, state)).forEach(this::putRemoval);
        }
    }

    /** Agrees to the removal of {@code members} until the next slot. */
    public void prepareRemovals(Collection<Member> members) {
        members.forEach(member -> prepareRemoval(member, State.PREPARED));
    }

    /** Prolongs the agreement to those of {@code members} that it has stored already. This floodfill vouches for none of them meanwhile. */
    public void renewRemovals(Collection<Member> members) {
        for (Member member : members) {
            PreparedRemoval removal = findListedRemoval(member.getPosition());
            if (removal != null && removal.state == State.PREPARED && removal.durable) {
                removal.dueMillis = context.getMonotonicMillis();
            }
        }
    }

    /** Like {@link #prepareRemovals}, for {@code members} that are due only because the loss timeout has passed. */
    public void prepareRemovalsAfterLoss(Collection<Member> members) {
        for (Member member : members) {
            PreparedRemoval removal = findListedRemoval(member.getPosition());
            boolean wasPreparedBefore = removal != null && removal.state != State.PREPARED_AFTER_LOSS;
            prepareRemoval(member, wasPreparedBefore ? State.PREPARED : State.PREPARED_AFTER_LOSS);
        }
    }

    /** Returns whether the roster lists the member at {@code position}, although others may have removed it on this floodfill's word. */
    public boolean isPending(long position) {
        PreparedRemoval removal = findListedRemoval(position);
        return removal != null && removal.state != State.WITHDRAWN;
    }

    /** Returns whether a peer may count this floodfill toward the removal of the member at {@code position}. */
    public boolean isConfirmed(long position) {
        PreparedRemoval removal = findListedRemoval(position);
        return removal == null
                ? local.getRoster().findMember(position) == null && local.isRecentlyConfirmed()
                : removal.state != State.WITHDRAWN
                        && removal.durable
                        && context.getMonotonicMillis() - removal.dueMillis < SlotSchedule.SLOT_MILLIS;
    }

    /** Returns the positions of the members of {@code table} whose removal is pending. */
    public Set<Long> findPendingPositions(FloodfillTable table) {
        return getListedRemovals().stream()
                .filter(removal -> removal.state != State.WITHDRAWN && table.findFloodfill(removal.position) != null)
                .map(removal -> removal.position)
                .collect(Collectors.toSet());
    }

    /** Returns {@code table} without the members whose removal is pending. */
    public FloodfillTable getRemainingTable(FloodfillTable table) {
        return excludeMembers(table, removal -> removal.state != State.WITHDRAWN);
    }

    /**
     * Returns the table in which the silent members have their largest share, if they have completed removals that are pending or
     * withdrawn here. It lacks those of the members concerned that {@code isServing} or {@code isOptedOut} accepts.
     */
    public FloodfillTable getReducedTable(FloodfillTable table, LongPredicate isServing, LongPredicate isOptedOut) {
        // An opted-out floodfill prepares its own removal long before the others do.
        return excludeMembers(
                table,
                removal -> removal.position != context.getOwnPosition()
                        && (isServing.test(removal.position)
                                || (removal.state != State.PREPARED_AFTER_LOSS && isOptedOut.test(removal.position))));
    }

    /** Returns the positions of the pending removals whose confirmations have all expired. */
    public List<Long> findExpiredPositions() {
        return getListedRemovals().stream()
                .map(removal -> removal.position)
                .filter(this::isExpired)
                .toList();
    }

    /** Withdraws the removal at {@code position}, unless it has been prepared again. */
    public void withdrawRemoval(long position) {
        PreparedRemoval removal = findListedRemoval(position);
        if (removal != null && isExpired(position)) {
            saveRemoval(new PreparedRemoval(removal.member, State.WITHDRAWN, context.getMonotonicMillis()));
        }
    }

    /** Deletes the removals that have been completed or withdrawn for a read lag in which over two thirds of the table were {@code reachable}. */
    public void deleteCompletedRemovals(boolean reachable) {
        long nowMillis = context.getMonotonicMillis();
        for (PreparedRemoval removal : List.copyOf(removalsByPosition.values())) {
            if (!reachable || isPending(removal.member.getPosition())) {
                removal.unsettledMillis = nowMillis;
            } else if (nowMillis - removal.unsettledMillis > SlotSchedule.MAX_READ_LAG_MILLIS) {
                removalsByPosition.remove(removal.member.getPosition());
                deleteRow(removal);
                removeFromIndex(removal.position);
            }
        }
    }

    private void prepareRemoval(Member member, State state) {
        PreparedRemoval removal = removalsByPosition.get(member.getPosition());
        if (removal == null || removal.state != state || !removal.member.hasSameTimes(member)) {
            removal = new PreparedRemoval(member, state, context.getMonotonicMillis());
        }
        removal.dueMillis = context.getMonotonicMillis();
        if (!removal.durable) {
            saveRemoval(removal);
        }
    }

    private void saveRemoval(PreparedRemoval removal) {
        store.put(
                removal.state.getRowKind(),
                removal.member.getPosition(),
                removal.member
                        .write(new ByteWriter())
                        .writeBoolean(removal.state == State.PREPARED_AFTER_LOSS)
                        .toByteArray(),
                durable -> removal.durable = durable);
        putRemoval(removal);
    }

    private void putRemoval(PreparedRemoval removal) {
        PreparedRemoval previous = removalsByPosition.put(removal.member.getPosition(), removal);
        removeFromIndex(removal.position);
        if (isListed(removal)) {
            listedRemovals = listedRemovals.applyChanges(List.of(), List.of(removal));
        }
        if (previous != null && previous.state.getRowKind() != removal.state.getRowKind()) {
            deleteRow(previous);
        }
    }

    /** Rows of earlier releases end after the entry. */
    private PreparedRemoval decodeRemoval(byte[] bytes, State rowState) {
        ByteReader reader = new ByteReader(bytes);
        Member member = Member.read(reader);
        State state = reader.getRemaining() > 0 && reader.readBoolean() ? State.PREPARED_AFTER_LOSS : rowState;
        return new PreparedRemoval(member, state, context.getMonotonicMillis());
    }

    /** Returns the removal at {@code position}, if the roster still lists its entry. */
    private @Nullable PreparedRemoval findListedRemoval(long position) {
        return getListedRemovals().find(position);
    }

    private SortedIndex<PreparedRemoval> getListedRemovals() {
        Roster roster = local.getRoster();
        if (!roster.equals(indexedRoster)) {
            indexedRoster = roster;
            listedRemovals = NO_REMOVALS.applyChanges(
                    List.of(),
                    removalsByPosition.values().stream().filter(this::isListed).toList());
        }
        return listedRemovals;
    }

    private void removeFromIndex(long position) {
        PreparedRemoval removal = findListedRemoval(position);
        if (removal != null) {
            listedRemovals = listedRemovals.applyChanges(List.of(removal), List.of());
        }
    }

    private boolean isListed(PreparedRemoval removal) {
        return removal.member.hasSameTimes(local.getRoster().findMember(removal.position));
    }

    /** Returns {@code table} itself if {@code isExcluded} accepts no listed removal. */
    private FloodfillTable excludeMembers(FloodfillTable table, Predicate<PreparedRemoval> isExcluded) {
        return table.applyChanges(
                getListedRemovals().stream()
                        .filter(isExcluded)
                        .map(removal -> table.findFloodfill(removal.position))
                        .filter(Objects::nonNull)
                        .toList(),
                List.of());
    }

    /** Confirmations are given for a slot after the member was due, and each binds for the count in which a peer uses it. */
    private boolean isExpired(long position) {
        PreparedRemoval removal = removalsByPosition.get(position);
        return removal != null
                && isPending(position)
                && context.getMonotonicMillis() - removal.dueMillis
                        >= SlotSchedule.SLOT_MILLIS
                                + RemovalSchedule.getBindingMillis(
                                        local.getTable().size());
    }

    private void deleteRow(PreparedRemoval removal) {
        store.delete(removal.state.getRowKind(), removal.member.getPosition());
    }
}
