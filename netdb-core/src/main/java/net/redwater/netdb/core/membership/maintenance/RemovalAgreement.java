package net.redwater.netdb.core.membership.maintenance;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * The second phase of a removal: it takes effect once over two thirds of the table have {@link PreparedRemovals prepared} it (R15).
 * Those that still vouch for the member are then under a third, whenever they stop and whatever they reach.
 */
final class RemovalAgreement {
    private final MembershipContext context;
    private final PreparedRemovals preparedRemovals;
    private final LongPredicate isUnreachable;
    private final UnaryOperator<FloodfillTable> tableReducer;
    private final Consumer<List<Member>> removalListener;
    private final Set<Member> refusedMembers = new HashSet<>();
    private long nextRepetitionMillis = Long.MIN_VALUE;
    private boolean withdrawalPending;

    /** {@code tableReducer} returns the subset of a table in which those that do not confirm a removal must be too few to serve. */
    RemovalAgreement(
            MembershipContext context,
            PreparedRemovals preparedRemovals,
            LongPredicate isUnreachable,
            UnaryOperator<FloodfillTable> tableReducer,
            Consumer<List<Member>> removalListener) {
        this.context = context;
        this.preparedRemovals = preparedRemovals;
        this.isUnreachable = isUnreachable;
        this.tableReducer = tableReducer;
        this.removalListener = removalListener;
    }

    /** Returns whether too few members have confirmed a removal that is still due. */
    boolean isRefused() {
        return !refusedMembers.isEmpty();
    }

    /** Forgets the refusals of the members that {@code isDeparted} no longer accepts. */
    void retainRefusals(Predicate<Member> isDeparted) {
        refusedMembers.removeIf(isDeparted.negate());
    }

    /** Asks {@code table} to confirm the removal of {@code dueMembers}, which this floodfill has prepared. Runs once per slot. */
    void proposeRemovals(List<Member> dueMembers, FloodfillTable table) {
        boolean mayRepeat = context.getMonotonicMillis() >= nextRepetitionMillis;
        proposeBatches(
                dueMembers.stream()
                        .filter(member -> mayRepeat && refusedMembers.contains(member))
                        .toList(),
                table,
                false);
        proposeBatches(
                dueMembers.stream()
                        .filter(member -> !refusedMembers.contains(member))
                        .toList(),
                table,
                true);
    }

    private void proposeBatches(List<Member> members, FloodfillTable table, boolean isFirstAttempt) {
        long startMillis = context.getMonotonicMillis();
        for (int index = 0; index < members.size(); index += QuorumProbe.MAX_QUESTION_COUNT) {
            List<Member> batch =
                    members.subList(index, Math.min(members.size(), index + QuorumProbe.MAX_QUESTION_COUNT));
            List<Long> positions = batch.stream().map(Member::getPosition).toList();
            if (!isFirstAttempt) {
                nextRepetitionMillis = startMillis + QuorumProbe.getRepeatDelayMillis(table);
            }
            QuorumProbe.Questions questions = QuorumProbe.Questions.create(MembershipMessage.CHECK_REMOVAL, positions);
            QuorumProbe.countInBothTables(
                    table,
                    tableReducer.apply(table),
                    (countedTable, callback) -> new QuorumProbe(
                                    context,
                                    countedTable,
                                    questions,
                                    countedTable.size() == table.size()
                                            ? TableReachability::hasOverTwoThirds
                                            : counts -> !counts.maySilentMembersServe(),
                                    callback)
                            .skipMembers(isUnreachable)
                            .retryDisagreements()
                            .allowSample(isFirstAttempt),
                    confirmed -> handleCount(batch, confirmed, startMillis));
        }
    }

    /** A member may withdraw a confirmation a slot after it has given it. */
    private void handleCount(List<Member> batch, BitSet confirmed, long startMillis) {
        List<Member> confirmedMembers = confirmed.stream().mapToObj(batch::get).toList();
        refusedMembers.addAll(batch);
        confirmedMembers.forEach(refusedMembers::remove);
        if (context.getMonotonicMillis() - startMillis < SlotSchedule.SLOT_MILLIS) {
            removalListener.accept(confirmedMembers.stream()
                    .filter(member -> preparedRemovals.isPending(member.getPosition()))
                    .toList());
        }
    }

    /**
     * Withdraws the expired removals that most of {@code remainingTable} have not made. Call it only while over two thirds of that
     * table are reachable: any that have made one then follow the majority, or are cut off. Unless {@code includeReachable}, it
     * withdraws only the removals of unreachable members.
     */
    void withdrawExpiredRemovals(FloodfillTable remainingTable, boolean includeReachable) {
        List<Long> positions = context.drawSample(
                preparedRemovals.findExpiredPositions().stream()
                        .filter(position -> includeReachable || isUnreachable.test(position))
                        .toList(),
                QuorumProbe.MAX_QUESTION_COUNT);
        if (positions.isEmpty() || withdrawalPending) {
            return;
        }
        withdrawalPending = true;
        new QuorumProbe(
                        context,
                        remainingTable,
                        QuorumProbe.Questions.create(MembershipMessage.CHECK_LISTING, positions),
                        counts -> 2 * counts.silentCount() < counts.memberCount(),
                        listed -> {
                            withdrawalPending = false;
                            listed.stream().mapToObj(positions::get).forEach(preparedRemovals::withdrawRemoval);
                        })
                .skipMembers(isUnreachable)
                .sendProbes();
    }
}
