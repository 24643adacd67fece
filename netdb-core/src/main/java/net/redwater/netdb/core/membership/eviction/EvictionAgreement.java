package net.redwater.netdb.core.membership.eviction;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.routing.Contact;

/**
 * Removes convicted members in the two phases of any removal (R15). It counts apart from the removals of silent members, because a
 * refused eviction shows no partition, and must not block those.
 */
public final class EvictionAgreement {
    /** Floodfills convict a member minutes apart. Counts that start too early would take the budget from the audits that they wait for. */
    private static final int PRELIMINARY_SAMPLE_SIZE = 12;

    /** Counts whether over two thirds of the table confirm a removal. */
    public interface RemovalCounter {
        void countConfirmations(
                QuorumProbe.Questions questions, QuorumProbe.Effort effort, long endMillis, Consumer<BitSet> callback);
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final PreparedRemovals preparedRemovals;
    private final AuditSuspects suspects;
    private final RemovalCounter counter;
    private final Consumer<List<Member>> removalListener;

    private List<Member> preparedMembers = List.of();
    private boolean counting;

    public EvictionAgreement(
            MembershipContext context,
            LocalRoster local,
            PreparedRemovals preparedRemovals,
            AuditSuspects suspects,
            RemovalCounter counter,
            Consumer<List<Member>> removalListener) {
        this.context = context;
        this.local = local;
        this.preparedRemovals = preparedRemovals;
        this.suspects = suspects;
        this.counter = counter;
        this.removalListener = removalListener;
    }

    /** Returns whether a peer may count this floodfill toward the eviction of the member at {@code position}. */
    public boolean isConfirmed(long position) {
        return preparedRemovals.isConfirmed(position)
                && (local.getRoster().findMember(position) == null || suspects.isDue(position));
    }

    /** Prepares the evictions that are due, if removals are {@code allowed}. With {@code silentCount} silent members, they stay under a third. */
    public void prepareEvictions(boolean allowed, int silentCount) {
        int tableSize = local.getTable().size();
        int maxCount = allowed && EvictionRules.isAudited(tableSize)
                ? Math.min(QuorumProbe.MAX_QUESTION_COUNT, Math.max(0, (tableSize - 1) / 3 - silentCount))
                : 0;
        preparedMembers = suspects.getDueMembers().stream().limit(maxCount).toList();
        preparedRemovals.prepareRemovals(preparedMembers);
    }

    /** Counts the confirmations of the prepared evictions, if a round starts at {@code slotMillis}. */
    public void handleSlot(long slotMillis) {
        List<Member> batch = preparedMembers.stream()
                .filter(member -> preparedRemovals.isPending(member.getPosition()))
                .toList();
        if (counting || batch.isEmpty() || !RemovalSchedule.of(local.getTable()).isRoundStart(slotMillis)) {
            return;
        }
        List<Contact> voters = context.electorate()
                .getAllVoters(local.getTable())
                .drawContacts(
                        context.environment().random(),
                        PRELIMINARY_SAMPLE_SIZE,
                        voter -> voter.getPosition() != context.getOwnPosition()
                                && !suspects.isUnreliable(voter.getPosition()));
        if (voters.isEmpty()) {
            return;
        }
        counting = true;
        context.sendToAll(
                QueryClass.REMOVAL_COUNT,
                voters,
                createQuestions(batch).payload(),
                voters.size(),
                (response, sendMillis) -> startCount(selectLikelyMembers(batch, response)));
    }

    /** Returns the members of {@code batch} whose eviction two thirds of the replies confirm. */
    private static List<Member> selectLikelyMembers(List<Member> batch, Response response) {
        List<BitSet> replies = response.replies().stream()
                .map(reply -> BitSet.valueOf(reply.payload()))
                .toList();
        return IntStream.range(0, batch.size())
                .filter(index ->
                        3 * replies.stream().filter(reply -> reply.get(index)).count() > 2L * replies.size())
                .mapToObj(batch::get)
                .toList();
    }

    private static QuorumProbe.Questions createQuestions(List<Member> batch) {
        return QuorumProbe.Questions.create(
                MembershipMessage.CHECK_EVICTION,
                batch.stream().map(Member::getPosition).toList());
    }

    private void startCount(List<Member> batch) {
        counting = !batch.isEmpty();
        if (!counting) {
            return;
        }
        long endMillis = context.getMonotonicMillis()
                + RemovalSchedule.getCountTimeoutMillis(local.getTable().size());
        // Members that do not serve confirm nothing either, so a bounded sample would succeed on only some floodfills.
        counter.countConfirmations(
                createQuestions(batch), QuorumProbe.Effort.BOUNDED_AFTER_A_PROOF, endMillis, confirmed -> {
                    counting = false;
                    if (context.getMonotonicMillis() < endMillis) {
                        removalListener.accept(confirmed.stream()
                                .mapToObj(batch::get)
                                .filter(preparedMembers::contains)
                                .toList());
                    }
                });
    }
}
