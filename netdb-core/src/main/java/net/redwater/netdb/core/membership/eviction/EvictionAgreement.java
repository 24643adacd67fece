package net.redwater.netdb.core.membership.eviction;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.RemovalSchedule;

/**
 * Removes convicted members in the two phases of any removal (R15). It counts apart from the removals of silent members, because a
 * refused eviction shows no partition, and must not block those.
 */
public final class EvictionAgreement {
    /** So many counts of a member are bounded. Liars that withhold their confirmations then force a larger sample. */
    private static final int BOUNDED_COUNT_LIMIT = 3;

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

    /** Holds prepared members only. */
    private final Map<Member, Integer> failedCountsByMember = new HashMap<>();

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
        failedCountsByMember.keySet().retainAll(Set.copyOf(preparedMembers));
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
        counting = true;
        long endMillis = context.getMonotonicMillis()
                + RemovalSchedule.getCountTimeoutMillis(local.getTable().size());
        boolean bounded =
                batch.stream().allMatch(member -> failedCountsByMember.getOrDefault(member, 0) < BOUNDED_COUNT_LIMIT);
        counter.countConfirmations(
                QuorumProbe.Questions.create(
                        MembershipMessage.CHECK_EVICTION,
                        batch.stream().map(Member::getPosition).toList()),
                bounded ? QuorumProbe.Effort.BOUNDED : QuorumProbe.Effort.BOUNDED_AFTER_A_PROOF,
                endMillis,
                confirmed -> {
                    counting = false;
                    // An unbounded count can take the whole budget, so bounded ones follow it.
                    if (bounded) {
                        batch.forEach(member -> failedCountsByMember.merge(member, 1, Integer::sum));
                    } else {
                        failedCountsByMember.clear();
                    }
                    if (context.getMonotonicMillis() < endMillis) {
                        removalListener.accept(confirmed.stream()
                                .mapToObj(batch::get)
                                .filter(preparedMembers::contains)
                                .toList());
                    }
                });
    }
}
