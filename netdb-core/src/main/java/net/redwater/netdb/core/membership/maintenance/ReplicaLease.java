package net.redwater.netdb.core.membership.maintenance;

import java.util.BitSet;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.eviction.EvictionRules;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;

/**
 * Tells whether a floodfill that others may have removed still serves as a replica (R15). A poll cannot show that, because its voters
 * may have missed the removal too. A third of the table always includes a member that has prepared it.
 */
final class ReplicaLease {
    private static final long RENEWAL_INTERVAL_MILLIS = 20_000;
    private static final long MIN_RETRY_DELAY_MILLIS = 250;

    private static final long NO_NOTICE = Long.MAX_VALUE / 2;

    private final MembershipContext context;
    private final LocalRoster local;
    private final PreparedRemovals preparedRemovals;
    private final Runnable refusalListener;
    private Cancellable timer = Cancellable.NONE;
    private boolean required;
    private boolean continuous;
    private boolean counting;
    private boolean refused;
    /** A count that starts at this monotonic time sees every removal that was prepared for the latest silence. */
    private long settledMillis = Long.MIN_VALUE;

    private long confirmedMillis = Long.MIN_VALUE / 2;
    private long endMillis = Long.MIN_VALUE;

    /** The first and the latest notice of a conviction that no count has refuted, on the monotonic clock. */
    private long firstNoticeMillis = NO_NOTICE;

    private long latestNoticeMillis = Long.MIN_VALUE;

    ReplicaLease(
            MembershipContext context, LocalRoster local, PreparedRemovals preparedRemovals, Runnable refusalListener) {
        this.context = context;
        this.local = local;
        this.preparedRemovals = preparedRemovals;
        this.refusalListener = refusalListener;
    }

    boolean mayAnswer() {
        long nowMillis = context.getMonotonicMillis();
        return !required
                || (nowMillis < endMillis
                        && EvictionRules.mayServe(
                                nowMillis, firstNoticeMillis, confirmedMillis, EvictionRules.NOTICE_MILLIS));
    }

    boolean mayAcknowledge() {
        return !required || (confirmedMillis >= settledMillis && !refused && mayAnswer());
    }

    /** Runs before a poll that ends a restart or a long silence is applied, which must not prolong this floodfill's answers by itself. */
    void recordReturn() {
        settledMillis = context.getMonotonicMillis() + SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS;
        requireLease();
        scheduleCount(0);
    }

    /** Notes that a floodfill no longer vouches for this one, and may prepare its eviction (R20). False notices cost one count per renewal interval. */
    void recordConviction() {
        long nowMillis = context.getMonotonicMillis();
        latestNoticeMillis = nowMillis;
        firstNoticeMillis = Math.min(firstNoticeMillis, nowMillis);
        if (!required) {
            requireLease();
            scheduleCount(Math.max(1, confirmedMillis + RENEWAL_INTERVAL_MILLIS - nowMillis));
        }
    }

    /** {@code nowContinuous} is whether a removal that needs no silence is possible: of this floodfill, or of those that vouch for it. */
    void setContinuous(boolean nowContinuous) {
        if (nowContinuous && !required) {
            requireLease();
            scheduleCount(0);
        }
        continuous = nowContinuous;
    }

    private void requireLease() {
        if (!required) {
            required = true;
            endMillis = context.getMonotonicMillis() + local.getReadableLeftMillis();
        }
    }

    private void scheduleCount(long delayMillis) {
        timer.cancel();
        timer = context.schedule(delayMillis, this::startCount);
    }

    /** The members whose removal this floodfill has prepared must not make up the third, so the remaining table is counted too. */
    private void startCount() {
        FloodfillTable table = local.getTable();
        FloodfillTable remainingTable = preparedRemovals.getRemainingTable(table);
        long startMillis = context.getMonotonicMillis();
        if (local.getRoster().findMember(context.getOwnPosition()) == null) {
            releaseLease();
        } else if (!counting) {
            counting = true;
            QuorumProbe.countInBothTables(
                    table, remainingTable, this::createProbe, retained -> finishCount(retained.get(0), startMillis));
        }
    }

    private QuorumProbe createProbe(FloodfillTable table, Consumer<BitSet> callback) {
        return new QuorumProbe(
                        context,
                        table,
                        QuorumProbe.createRetentionCheck(context),
                        counts -> !counts.isCutOff(),
                        callback)
                .skipMembers(position -> position == context.getOwnPosition() && preparedRemovals.isPending(position));
    }

    /** A removal that a count does not see follows its start, and saves count in the previous table for a view lag after that (R8). */
    private void finishCount(boolean retained, long startMillis) {
        counting = false;
        refused = !retained;
        if (refused) {
            scheduleCount(Math.max(MIN_RETRY_DELAY_MILLIS, QuorumProbe.getRepeatDelayMillis(local.getTable())));
            refusalListener.run();
            return;
        }
        confirmedMillis = startMillis;
        endMillis = Math.max(endMillis, startMillis + SlotSchedule.MAX_VIEW_LAG_MILLIS);
        if (startMillis < settledMillis) {
            scheduleCount(settledMillis - context.getMonotonicMillis());
        } else if (continuous || !EvictionRules.isNoticeRefuted(startMillis, latestNoticeMillis)) {
            scheduleCount(RENEWAL_INTERVAL_MILLIS);
        } else {
            releaseLease();
        }
    }

    private void releaseLease() {
        required = false;
        firstNoticeMillis = NO_NOTICE;
    }
}
