package net.redwater.netdb.core.membership.maintenance;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Makes the removal of a lost third depend on more than half of the voters having lost the same members (R15). Reaching more than
 * half is not enough, because a floodfill that reaches both sides of a split counts for both.
 */
final class LossAgreement {
    private static final int MAX_SAMPLE_SIZE = 32;

    private final MembershipContext context;
    private final LongPredicate isSilent;
    private final LongPredicate isLost;
    private final UnaryOperator<FloodfillTable> tableReducer;

    private Set<Member> agreedMembers = Set.of();
    private Set<Long> removedPositions = Set.of();
    private long removalMillis;
    private long nextCountMillis = Long.MIN_VALUE;

    /**
     * {@code isLost} tells whether this floodfill agrees to the removal of the member at a position. {@code tableReducer} returns the
     * subset of a table that must agree too.
     */
    LossAgreement(
            MembershipContext context,
            LongPredicate isSilent,
            LongPredicate isLost,
            UnaryOperator<FloodfillTable> tableReducer) {
        this.context = context;
        this.isSilent = isSilent;
        this.isLost = isLost;
        this.tableReducer = tableReducer;
    }

    /** Returns those of {@code lostMembers} on which {@code table} has agreed since the last call, or else asks it. Runs once per slot. */
    List<Member> takeAgreedMembers(List<Member> lostMembers, FloodfillTable table) {
        List<Member> members =
                lostMembers.stream().filter(agreedMembers::contains).toList();
        agreedMembers = Set.of();
        if (members.isEmpty() && !lostMembers.isEmpty() && context.getMonotonicMillis() >= nextCountMillis) {
            countAgreements(lostMembers, table);
        }
        if (!members.isEmpty()) {
            removedPositions = members.stream().map(Member::getPosition).collect(Collectors.toSet());
            removalMillis = context.getMonotonicMillis();
        }
        return members;
    }

    /** Returns whether the member at {@code position} was taken for removal so recently that it cannot have served again. */
    boolean isJustLost(long position) {
        return removedPositions.contains(position)
                && context.getMonotonicMillis() - removalMillis < SlotSchedule.SLOT_MILLIS;
    }

    void handleRequest(IncomingRequest request, ByteReader reader) {
        boolean agrees = true;
        for (int count = reader.readBoundedU8("member count", MAX_SAMPLE_SIZE); count > 0; count--) {
            agrees &= isLost.test(reader.readLong());
        }
        reader.requireEnd();
        QuorumProbe.sendReply(request, agrees);
    }

    /** The few members that a sample can miss are too few to serve reads by themselves. */
    private void countAgreements(List<Member> lostMembers, FloodfillTable table) {
        List<Member> sample = context.drawSample(lostMembers, MAX_SAMPLE_SIZE);
        ByteWriter payload = MembershipMessage.CHECK_LOSS.createWriter().writeU8(sample.size());
        sample.forEach(member -> payload.writeLong(member.getPosition()));
        nextCountMillis = Long.MAX_VALUE;
        long endMillis = context.getMonotonicMillis() + RemovalSchedule.getCountTimeoutMillis(table.size());
        QuorumProbe.Questions question = new QuorumProbe.Questions(payload.toByteArray(), 1, BitSet::valueOf);
        QuorumProbe.countInBothTables(
                table,
                tableReducer.apply(table),
                (countedTable, callback) -> new QuorumProbe(
                                context,
                                countedTable,
                                question,
                                countedTable.size() == table.size()
                                        ? TableReachability::reachesMajority
                                        : TableReachability::stopsSilentMembersAfterLoss,
                                callback)
                        .skipMembers(isSilent)
                        .setDeadline(endMillis),
                agreed -> {
                    agreedMembers = agreed.get(0) ? Set.copyOf(lostMembers) : Set.of();
                    nextCountMillis = context.getMonotonicMillis() + QuorumProbe.getRepeatDelayMillis(table);
                });
    }
}
