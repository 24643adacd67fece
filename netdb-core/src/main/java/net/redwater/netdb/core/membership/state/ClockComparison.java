package net.redwater.netdb.core.membership.state;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.runtime.NetworkClock;

/**
 * The system clocks of distinct peers, compared with the local wall time by one request. Every threshold is a share of the peers
 * that were asked, so neither an outage nor fast replies give a few wrong clocks more weight.
 *
 * @param ownOffsetMillis the offset of the local system clock, if this router and the peers are all floodfills
 * @param silentCount the peers that gave no time until the timeout. One that was not awaited counts as disagreeing.
 * @param roundTripMillis the duration of the request, by which an offset may be too low
 */
public record ClockComparison(
        List<Sample> samples,
        int peerCount,
        OptionalLong ownOffsetMillis,
        int silentCount,
        long roundTripMillis,
        long maxSkewMillis) {
    public ClockComparison {
        assert samples.size() + silentCount <= peerCount;
    }

    /** One peer's {@link PeerTime}. The offset is the wall time when the request was sent minus the peer's time. */
    public record Sample(long offsetMillis, boolean verified, ClockJump jump, boolean jumpEstimated) {}

    /** The local time at which a request was sent. */
    public record Start(MembershipContext context, long startMillis, int revision) {
        public Start(MembershipContext context) {
            this(context, context.getWallMillis(), context.clock().getRevision());
        }

        /** Returns the start of a request that has waited {@code delayMillis} for the budget. */
        public Start addDelay(long delayMillis) {
            return new Start(context, startMillis + delayMillis, revision);
        }

        /** {@code allAwaited} is false if the request ended before its timeout, with replies outstanding. */
        public ClockComparison compareTimes(PeerSample sample, List<PeerTime> replies, boolean allAwaited) {
            NetworkClock clock = context.clock();
            long roundTripMillis = clock.getWallTimeMillis() - startMillis;
            long timeoutMillis =
                    Request.MAX_TIMEOUT_MILLIS + context.admission().getTimeoutExtensionMillis();
            // After a step, a suspend or a pause it is unknown when the peers read their clocks.
            List<PeerTime> times =
                    clock.getRevision() == revision && roundTripMillis <= 2 * timeoutMillis ? replies : List.of();
            int peerCount = sample.peers().size();
            return new ClockComparison(
                    times.stream()
                            .map(time -> new Sample(
                                    startMillis - time.wallMillis(),
                                    time.clockVerified(),
                                    time.jump(),
                                    time.jumpEstimated()))
                            .toList(),
                    peerCount,
                    sample.includesSelf() ? OptionalLong.of(clock.getCorrectionMillis()) : OptionalLong.empty(),
                    allAwaited ? peerCount - times.size() : 0,
                    roundTripMillis,
                    context.getParameters().maxClockSkewMillis());
        }
    }

    /** Returns the comparison with the times that the peers would show without their jumps. No one vouches for those. */
    public ClockComparison undoJumps() {
        List<Sample> formerSamples = samples.stream()
                .map(peer -> new Sample(
                        peer.offsetMillis()
                                + (peer.jumpEstimated() ? 0 : peer.jump().offsetMillis()),
                        false,
                        ClockJump.NONE,
                        false))
                .toList();
        return new ClockComparison(
                formerSamples, peerCount, ownOffsetMillis, silentCount, roundTripMillis, maxSkewMillis);
    }

    /**
     * Returns whether the peers confirm the wall time plus {@code adjustmentMillis}. That takes a decisive majority, or over a
     * third of it with verified clocks if fewer disagree. A third is more than may be hostile, and an honest peer is verified only
     * by the same rule, so a time spreads only after a majority has shown it.
     */
    public boolean confirmsAdjustment(long adjustmentMillis) {
        if (samples.isEmpty()) {
            return false;
        }
        long toleranceMillis = getToleranceMillis();
        long agreeingCount = countAgreeing(adjustmentMillis, toleranceMillis);
        return isDecisive(adjustmentMillis, toleranceMillis)
                || (2 * agreeingCount > peerCount - silentCount && isVouchedFor(adjustmentMillis));
    }

    /** Returns whether over a third of the peers have verified clocks within the skew of the wall time plus {@code adjustmentMillis}. */
    public boolean isVouchedFor(long adjustmentMillis) {
        Stream<Sample> agreeing = streamAgreeing(adjustmentMillis, maxSkewMillis + roundTripMillis);
        return 3 * agreeing.filter(Sample::verified).count() > peerCount;
    }

    /** Returns whether most replies disagree with the wall time plus {@code adjustmentMillis}. */
    public boolean disputesAdjustment(long adjustmentMillis) {
        return !samples.isEmpty() && 2 * countAgreeing(adjustmentMillis, getToleranceMillis()) < samples.size();
    }

    /** Returns whether the replies dispute {@code adjustmentMillis}, and their median is closer to the wall time without it. */
    public boolean prefersWallTimeTo(long adjustmentMillis) {
        return disputesAdjustment(adjustmentMillis)
                && Math.abs(getMedianMillis()) < Math.abs(getMedianMillis() + adjustmentMillis);
    }

    /**
     * Returns what to add to the wall time: preferably what leads to the system time, else nothing, else what leads to the
     * peers' median. That needs a decisive majority, unless it is within the skew of the system time. A system time that
     * agrees with that median replaces it. Empty if they confirm none.
     */
    public OptionalLong findAdjustment(long systemAdjustmentMillis) {
        for (long adjustmentMillis : List.of(systemAdjustmentMillis, 0L)) {
            if (confirmsAdjustment(adjustmentMillis)) {
                return OptionalLong.of(adjustmentMillis);
            }
        }
        if (samples.size() < 2) {
            return OptionalLong.empty();
        }
        long adjustmentMillis = -getMedianMillis();
        long errorMillis = Math.abs(adjustmentMillis - systemAdjustmentMillis);
        return isDecisive(adjustmentMillis, maxSkewMillis)
                        || (errorMillis <= maxSkewMillis && confirmsAdjustment(adjustmentMillis))
                ? OptionalLong.of(errorMillis <= maxSkewMillis / 2 ? systemAdjustmentMillis : adjustmentMillis)
                : OptionalLong.empty();
    }

    /** Returns the median jump by which peers came to the wall time plus {@code adjustmentMillis}, if half of the replies have one. */
    public ClockJump findSharedJump(long adjustmentMillis) {
        List<ClockJump> sharedJumps = streamAgreeing(adjustmentMillis, maxSkewMillis + roundTripMillis)
                .map(Sample::jump)
                .filter(jump -> !jump.equals(ClockJump.NONE))
                .toList();
        if (sharedJumps.isEmpty() || 2 * sharedJumps.size() < samples.size()) {
            return ClockJump.NONE;
        }
        return new ClockJump(
                getMedian(sharedJumps, ClockJump::timeMillis), getMedian(sharedJumps, ClockJump::offsetMillis));
    }

    /** Returns whether every peer has replied or timed out. */
    public boolean isComplete() {
        return samples.size() + silentCount == peerCount;
    }

    public long getMedianMillis() {
        return getMedian(samples, Sample::offsetMillis);
    }

    /** A bare majority of a sample may be a minority of all floodfills, so it counts only against silence. */
    private boolean isDecisive(long adjustmentMillis, long toleranceMillis) {
        long agreeingCount = countAgreeing(adjustmentMillis, toleranceMillis);
        int ownCount = ownOffsetMillis.isPresent()
                        && isAgreeing(ownOffsetMillis.getAsLong(), adjustmentMillis, toleranceMillis)
                ? 1
                : 0;
        return 2 * (agreeingCount + ownCount) > peerCount + (ownOffsetMillis.isPresent() ? 1 : 0)
                && 3 * (agreeingCount + ownCount) >= 2L * (peerCount - silentCount + ownCount);
    }

    /** Each clock may be off by half of the skew, and by up to all of it where the peers are too scattered for an exact median. */
    private long getToleranceMillis() {
        long medianMillis = getMedianMillis();
        long deviationMillis = getMedian(samples, sample -> Math.abs(sample.offsetMillis() - medianMillis));
        return Math.min(maxSkewMillis, maxSkewMillis / 2 + 2 * deviationMillis) + roundTripMillis;
    }

    private long countAgreeing(long adjustmentMillis, long toleranceMillis) {
        return streamAgreeing(adjustmentMillis, toleranceMillis).count();
    }

    private Stream<Sample> streamAgreeing(long adjustmentMillis, long toleranceMillis) {
        return samples.stream().filter(sample -> isAgreeing(sample.offsetMillis(), adjustmentMillis, toleranceMillis));
    }

    private static boolean isAgreeing(long offsetMillis, long adjustmentMillis, long toleranceMillis) {
        return Math.abs(offsetMillis + adjustmentMillis) <= toleranceMillis;
    }

    private static <T> long getMedian(List<T> items, ToLongFunction<T> toValue) {
        return items.stream().mapToLong(toValue).sorted().toArray()[items.size() / 2];
    }
}
