package net.redwater.netdb.core.membership.probe;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.ClockComparison;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.SystemClockHistory;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.NetworkClock;

/**
 * Verifies and adjusts the {@link NetworkClock} by the floodfills' clocks. Polls show at no cost that it is right. Only a probe
 * of up to 32 floodfills changes it, because liars are the majority of a small sample now and then.
 */
public final class ClockVerifier {
    /** A smaller offset may be network delay, and is hidden by each service's own offset. */
    private static final long MIN_PUBLISH_SHIFT_MILLIS = 500;

    private static final long INITIAL_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 5000;

    /** The size of the repeated probes that only show whether a full one is worthwhile. */
    private static final int SMALL_PROBE_PEER_COUNT = 3;

    /** How often a router checks whether the floodfills have undone a step. */
    private static final long CORRECTION_CHECK_INTERVAL_MILLIS = 2000;

    /** The size of the poll with which a router that has a stored table starts. */
    private static final int MIN_REPLICA_PEER_COUNT = 15;

    private final MembershipContext context;
    private final NetworkClock clock;
    private final LocalRoster local;
    private final Prober prober;
    private final SystemClockHistory history;
    private final Runnable changeListener;
    private final Backoff backoff;
    private final DeadlineTimer correctionTimer;
    private final DeadlineTimer retryTimer;

    private boolean probing;
    private boolean everVerified;

    /** {@code changeListener} runs when the clock has lost or regained its verification, or has been adjusted. */
    public ClockVerifier(
            MembershipContext context,
            LocalRoster local,
            Prober prober,
            SystemClockHistory history,
            Runnable changeListener) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.history = history;
        this.changeListener = changeListener;
        clock = context.clock();
        backoff = new Backoff(context.environment().random(), INITIAL_RETRY_MILLIS, MAX_RETRY_MILLIS);
        correctionTimer = new DeadlineTimer(context.environment(), this::checkForCorrection);
        retryTimer = new DeadlineTimer(context.environment(), this::waitForConnection);
        clock.setStepListener(() -> {
            history.save();
            changeListener.run();
            // Earlier failures say nothing about the new time.
            backoff.reset();
            if (retryTimer.isSet()) {
                retryTimer.setDeadline(clock.getMonotonicMillis());
            }
            startProbing();
        });
    }

    /** Checks the clock against the voters of a poll. */
    public void handlePollComparison(ClockComparison comparison) {
        if (local.getRoster().findMember(context.getOwnPosition()) != null) {
            history.saveVerifiedTime();
        }
        if (comparison.samples().isEmpty() || (probing && everVerified)) {
            return;
        }
        if (comparison.disputesAdjustment(0) || showsChange(comparison)) {
            startProbing();
            return;
        }
        recordSamples(comparison, 0);
        if (everVerified) {
            return;
        }
        if (comparison.confirmsAdjustment(0) && isSampleSufficient(comparison)) {
            verifyTime(comparison, 0, List.of());
            everVerified = true;
        } else if (comparison.samples().size() >= 2 || local.isRestartedMember()) {
            // With fewer votes the poll fails and is repeated, which costs the floodfills less than a probe.
            startProbing();
        }
    }

    /**
     * The replicas check a reader's time. Nothing else checks a replica's, so a few seeds must not verify it. Others rely on its
     * word, so it takes a time for which its peers do not vouch only from the largest sample.
     */
    private boolean isSampleSufficient(ClockComparison comparison) {
        int minPeerCount = comparison.isVouchedFor(0) ? MIN_REPLICA_PEER_COUNT : Request.MAX_TARGETS;
        return !local.isRestartedMember()
                || comparison.peerCount()
                        >= Math.min(minPeerCount, local.getRoster().size() - 1);
    }

    private void startProbing() {
        if (!probing) {
            probing = true;
            backoff.reset();
            // After the poll in progress has updated the roster.
            context.schedule(0, () -> probeClocks(false));
        }
    }

    /** Three quarters of the replies usually decide. If they do not, the probe is repeated with {@code awaitsAll}. */
    private void probeClocks(boolean awaitsAll) {
        compareClocks(Request.MAX_TARGETS, awaitsAll, this::handleProbeComparison);
    }

    private void compareClocks(
            int maxPeerCount, boolean awaitsAll, BiConsumer<ClockComparison, Collection<ProbeReply>> callback) {
        PeerSample sample = drawPeers(maxPeerCount);
        int peerCount = sample.peers().size();
        int awaitedCount = awaitsAll ? peerCount : peerCount - peerCount / 4;
        ClockComparison.Start start = new ClockComparison.Start(context);
        long submitMillis = context.getMonotonicMillis();
        prober.probePeers(QueryClass.POLL, sample.peers(), awaitedCount, result -> {
            Collection<ProbeReply> replies = result.replies().values();
            int responseCount = replies.size() + result.busyPositions().size();
            List<PeerTime> times = replies.stream().map(ProbeReply::time).toList();
            callback.accept(
                    start.addDelay(result.sendMillis() - submitMillis)
                            .compareTimes(sample, times, sample.wereAllAwaited(awaitedCount, responseCount)),
                    replies);
        });
    }

    private void handleProbeComparison(ClockComparison comparison, Collection<ProbeReply> replies) {
        ClockComparison formerComparison = comparison.undoJumps();
        long systemAdjustmentMillis = -clock.getCorrectionMillis();
        OptionalLong adjustment = comparison.findAdjustment(systemAdjustmentMillis);
        if (!clock.isVerified()
                && !comparison.confirmsAdjustment(systemAdjustmentMillis)
                && formerComparison.confirmsAdjustment(systemAdjustmentMillis)) {
            // A router that had verified this time before the peers' steps would have kept it too.
            adjustClock(formerComparison, systemAdjustmentMillis, replies);
        } else if (adjustment.isPresent()
                && isAdjustmentPlausible(adjustment.getAsLong(), replies)
                && !isSuspendUndecided(comparison, adjustment.getAsLong(), replies)) {
            adjustClock(comparison, adjustment.getAsLong(), replies);
        } else if (!comparison.isComplete()) {
            probeClocks(true);
        } else if (!clock.isVerified() && everVerified && isStepNegligible(comparison, systemAdjustmentMillis)) {
            adjustClock(comparison, chooseUnconfirmedAdjustment(comparison, systemAdjustmentMillis), replies);
        } else if (clock.isVerified()) {
            clock.setDisputedOffsetMillis(-adjustment.orElse(0));
            if (adjustment.isPresent()) {
                clock.setPublishShiftMillis(0);
            }
            // Queries are dated by the peers' median, whether or not this router follows it.
            if (comparison.samples().stream().anyMatch(ClockComparison.Sample::verified)) {
                context.clockOffsets().clearSamples();
                addOffsetSamples(comparison, 0);
            }
            finishProbing();
        } else {
            retryTimer.setDeadline(clock.getMonotonicMillis() + backoff.generateDelayMillis());
        }
    }

    /**
     * A time that was verified becomes wrong by a suspend, which the system clock shows as a step, or by drift or in a frozen
     * machine, while the peers' clocks run for at least the size of its error. Any other difference is theirs.
     */
    private boolean isAdjustmentPlausible(long adjustmentMillis, Collection<ProbeReply> replies) {
        return !everVerified
                || adjustmentMillis == -clock.getCorrectionMillis()
                || (!clock.isVerified()
                        && Math.abs(adjustmentMillis - clock.getUnverifiedStepMillis()) <= getMaxSkewMillis() / 2)
                || areMostContinuous(replies, adjustmentMillis);
    }

    /** Returns whether the replies that were not awaited could show that only this machine was suspended. */
    private boolean isSuspendUndecided(
            ClockComparison comparison, long adjustmentMillis, Collection<ProbeReply> replies) {
        long durationMillis = Math.min(adjustmentMillis, getRetentionMillis());
        return adjustmentMillis > getMaxSkewMillis()
                && !comparison.isComplete()
                && !areMostContinuous(replies, durationMillis)
                && 2 * (replies.size() - countContinuous(replies, durationMillis)) < comparison.peerCount();
    }

    private static boolean areMostContinuous(Collection<ProbeReply> replies, long durationMillis) {
        return 2 * countContinuous(replies, durationMillis) > replies.size();
    }

    private static long countContinuous(Collection<ProbeReply> replies, long durationMillis) {
        return replies.stream()
                .filter(reply -> reply.continuousMillis() >= Math.abs(durationMillis))
                .count();
    }

    /** The system clock is within the skew of the last verified time, so both are tolerable, and any replies may choose. */
    private boolean isStepNegligible(ClockComparison comparison, long systemAdjustmentMillis) {
        return Math.abs(systemAdjustmentMillis) <= getMaxSkewMillis()
                && !comparison.samples().isEmpty();
    }

    /** Backward steps must not add up beyond the skew without a quorum, or this router would sign records that have expired. */
    private long chooseUnconfirmedAdjustment(ClockComparison comparison, long systemAdjustmentMillis) {
        long totalMillis = clock.getRecentAdjustmentMillis(getRetentionMillis()) + systemAdjustmentMillis;
        return comparison.prefersWallTimeTo(systemAdjustmentMillis)
                        || (systemAdjustmentMillis < 0 && totalMillis < -getMaxSkewMillis())
                ? 0
                : systemAdjustmentMillis;
    }

    private void waitForConnection() {
        prober.probePeers(QueryClass.POLL, drawPeers(SMALL_PROBE_PEER_COUNT).peers(), 1, result -> {
            if (result.replies().isEmpty()) {
                retryTimer.setDeadline(clock.getMonotonicMillis() + INITIAL_RETRY_MILLIS);
            } else {
                probeClocks(false);
            }
        });
    }

    private void verifyTime(ClockComparison comparison, long adjustmentMillis, Collection<ProbeReply> replies) {
        ClockJump systemJump = history.getJump();
        ClockJump inheritedJump = history.getInheritedJump();
        ClockJump sharedJump = comparison.findSharedJump(adjustmentMillis);
        long retentionMillis = getRetentionMillis();
        long peerGainMillis = context.clockOffsets().getMedianMillis().orElse(0) - comparison.getMedianMillis();
        boolean hadRecentAdjustment = clock.getRecentAdjustmentMillis(retentionMillis) != 0;
        if (everVerified && !hadRecentAdjustment) {
            clock.acceptAdjustments();
        }
        ClockJump earlierJump = clock.getAdjustmentJump();
        clock.adjustTime(adjustmentMillis, everVerified ? peerGainMillis : 0);
        clock.setSharedJump(sharedJump);
        // After a suspend of this machine alone, no record has a time that the network has left. If the peers have
        // gained
        // no time, this router has instead undone an earlier adjustment.
        if (!everVerified
                || (adjustmentMillis > 0
                        && (!hadRecentAdjustment || 2 * peerGainMillis > adjustmentMillis)
                        && areMostContinuous(replies, Math.min(adjustmentMillis, retentionMillis)))) {
            clock.acceptAdjustments();
            if (!sharedJump.equals(ClockJump.NONE)) {
                clock.restoreAdjustment(sharedJump);
            } else if (hadRecentAdjustment) {
                clock.restoreAdjustment(earlierJump);
            } else if (!everVerified
                    && clock.isSystemClockVerified()
                    && Math.abs(inheritedJump.offsetMillis()) > getMaxSkewMillis()) {
                clock.restoreAdjustment(inheritedJump);
            }
        }
        if (!clock.isSystemClockVerified()) {
            history.recordRefutation(systemJump);
        } else {
            boolean hasJumped = Math.abs(clock.getRecentAdjustmentMillis(retentionMillis)) > getMaxSkewMillis()
                    || !sharedJump.equals(ClockJump.NONE);
            history.recordConfirmation(hasJumped ? clock.getAdjustmentJump() : ClockJump.NONE);
        }
    }

    private void adjustClock(ClockComparison comparison, long adjustmentMillis, Collection<ProbeReply> replies) {
        verifyTime(comparison, adjustmentMillis, replies);
        context.clockOffsets().clearSamples();
        recordSamples(comparison, adjustmentMillis);
        local.handleClockAdjustment(!everVerified);
        everVerified = true;
        finishProbing();
        changeListener.run();
    }

    private void finishProbing() {
        probing = false;
        scheduleCorrectionCheck();
    }

    /**
     * The floodfills are likely to undo a step that this router has refused, or that its own system clock has undone. Calls may fail
     * from then until this router notices, and its next poll may be 25 s away.
     */
    private void scheduleCorrectionCheck() {
        long jumpMillis = clock.getRecentAdjustmentMillis(getRetentionMillis());
        if (clock.getDisputedOffsetMillis() != 0
                || Math.min(Math.abs(jumpMillis), Math.abs(clock.getCorrectionMillis())) > getMaxSkewMillis() / 2) {
            correctionTimer.setDeadline(clock.getMonotonicMillis() + CORRECTION_CHECK_INTERVAL_MILLIS);
        }
    }

    private void checkForCorrection() {
        scheduleCorrectionCheck();
        compareClocks(SMALL_PROBE_PEER_COUNT, true, (comparison, replies) -> {
            if (showsChange(comparison)) {
                startProbing();
            }
        });
    }

    /** Returns whether the floodfills have left the median that dates queries, or confirm a system clock that is not in use. */
    private boolean showsChange(ClockComparison comparison) {
        long correctionMillis = clock.getCorrectionMillis();
        return comparison.disputesAdjustment(
                        -context.clockOffsets().getMedianMillis().orElse(0))
                || (correctionMillis != 0 && comparison.confirmsAdjustment(-correctionMillis));
    }

    private void recordSamples(ClockComparison comparison, long adjustmentMillis) {
        clock.setDisputedOffsetMillis(0);
        addOffsetSamples(comparison, adjustmentMillis);
        long offsetMillis = context.clockOffsets().getAgreedOffsetMillis();
        boolean significant = offsetMillis > MIN_PUBLISH_SHIFT_MILLIS
                || -offsetMillis > Math.max(MIN_PUBLISH_SHIFT_MILLIS, comparison.roundTripMillis());
        clock.setPublishShiftMillis(significant ? -context.limitToSkew(offsetMillis) : 0);
    }

    private void addOffsetSamples(ClockComparison comparison, long adjustmentMillis) {
        for (ClockComparison.Sample sample : comparison.samples()) {
            long offsetMillis = sample.offsetMillis() + adjustmentMillis;
            if (sample.verified() || context.isOffsetTolerable(offsetMillis)) {
                context.clockOffsets().addPollSample(offsetMillis);
            }
        }
        // A round has each peer once. One slow clock moves no router's median, so it must not admit replayed queries.
        comparison.samples().stream()
                .map(sample -> sample.offsetMillis() + adjustmentMillis)
                .filter(offsetMillis -> Math.abs(offsetMillis) <= getMaxSkewMillis())
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .forEach(context.clockOffsets()::addToleratedSample);
    }

    /** Draws from the roster, because the table depends on the clock. */
    private PeerSample drawPeers(int peerCount) {
        return PeerSample.draw(context, local.getRoster().getMembers(), Member::getContact, peerCount);
    }

    private long getRetentionMillis() {
        return context.getParameters().getMaxRetentionMillis();
    }

    private long getMaxSkewMillis() {
        return context.getParameters().maxClockSkewMillis();
    }
}
