package net.redwater.netdb.core.membership.state;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.ClockJump;

/**
 * The system clocks of distinct peers, compared with the local wall time by one request. Every threshold is a share of the peers
 * that were asked, so neither an outage nor fast replies give a few wrong clocks more weight.
 *
 * @param offsetsMillis the wall time when the request was sent minus each peer's time
 * @param verifiedOffsetsMillis the offsets of the peers whose own clocks are verified
 * @param ownOffsetMillis the offset of the local system clock, if this router and the peers are all floodfills
 * @param silentCount the peers that gave no time until the timeout. One that was not awaited counts as disagreeing.
 * @param roundTripMillis the duration of the request, by which an offset may be too low
 * @param jumps the jump of each clock of {@code offsetsMillis}
 */
public record ClockComparison(
        List<Long> offsetsMillis,
        List<Long> verifiedOffsetsMillis,
        int peerCount,
        OptionalLong ownOffsetMillis,
        int silentCount,
        long roundTripMillis,
        List<ClockJump> jumps) {
    public ClockComparison {
        assert verifiedOffsetsMillis.size() <= offsetsMillis.size() && offsetsMillis.size() + silentCount <= peerCount;
    }

    /** The local time at which a request was sent. */
    public static final class Start {
        private final Clock clock;
        private final Admission admission;
        private final long startMillis;
        private final int revision;

        public Start(Clock clock, Admission admission) {
            this.admission = admission;
            this.clock = clock;
            startMillis = clock.getWallTimeMillis();
            revision = clock.getRevision();
        }

        /** {@code allAwaited} is false if the request ended before its timeout, with replies outstanding. */
        public ClockComparison compareTimes(PeerSample sample, List<PeerTime> replies, boolean allAwaited) {
            long roundTripMillis = clock.getWallTimeMillis() - startMillis;
            // After a step, a suspend or a pause it is unknown when the peers read their clocks.
            boolean comparable = clock.getRevision() == revision
                    && roundTripMillis <= 2 * (Request.MAX_TIMEOUT_MILLIS + admission.getTimeoutExtensionMillis());
            List<PeerTime> times = comparable ? replies : List.of();
            int peerCount = sample.peers().size();
            return new ClockComparison(
                    times.stream().map(this::getOffsetMillis).toList(),
                    times.stream()
                            .filter(PeerTime::clockVerified)
                            .map(this::getOffsetMillis)
                            .toList(),
                    peerCount,
                    sample.includesSelf()
                            ? OptionalLong.of(clock.getWallTimeMillis() - clock.getSystemTimeMillis())
                            : OptionalLong.empty(),
                    allAwaited ? peerCount - times.size() : 0,
                    roundTripMillis,
                    times.stream().map(PeerTime::jump).toList());
        }

        private long getOffsetMillis(PeerTime time) {
            return startMillis - time.wallMillis();
        }
    }

    /**
     * Returns whether the peers confirm the wall time plus {@code adjustmentMillis}. That takes a decisive majority, or over a
     * third of it with verified clocks if fewer disagree. A third is more than may be hostile, and an honest peer is verified only
     * by the same rule, so a time spreads only after a majority has shown it.
     */
    public boolean confirmsAdjustment(long adjustmentMillis, long maxSkewMillis) {
        if (offsetsMillis.isEmpty()) {
            return false;
        }
        long toleranceMillis = getToleranceMillis(maxSkewMillis);
        long agreeingCount = countAgreeing(offsetsMillis, adjustmentMillis, toleranceMillis);
        return isDecisive(adjustmentMillis, toleranceMillis)
                || (2 * agreeingCount > peerCount - silentCount && isVouchedFor(adjustmentMillis, maxSkewMillis));
    }

    /** Returns whether over a third of the peers have verified clocks within the skew of the wall time plus {@code adjustmentMillis}. */
    public boolean isVouchedFor(long adjustmentMillis, long maxSkewMillis) {
        return 3 * countAgreeing(verifiedOffsetsMillis, adjustmentMillis, maxSkewMillis + roundTripMillis) > peerCount;
    }

    /** Returns whether most replies disagree with the wall time plus {@code adjustmentMillis}. */
    public boolean disputesAdjustment(long adjustmentMillis, long maxSkewMillis) {
        return !offsetsMillis.isEmpty()
                && 2 * countAgreeing(offsetsMillis, adjustmentMillis, getToleranceMillis(maxSkewMillis))
                        < offsetsMillis.size();
    }

    /**
     * Returns what to add to the wall time: preferably what leads to the system time, else nothing, else what leads to the
     * peers' median. That needs a decisive majority, unless it is within the skew of the system time. A system time that
     * agrees with that median replaces it. Empty if they confirm none.
     */
    public OptionalLong findAdjustment(long systemAdjustmentMillis, long maxSkewMillis) {
        for (long adjustmentMillis : List.of(systemAdjustmentMillis, 0L)) {
            if (confirmsAdjustment(adjustmentMillis, maxSkewMillis)) {
                return OptionalLong.of(adjustmentMillis);
            }
        }
        if (offsetsMillis.size() < 2) {
            return OptionalLong.empty();
        }
        long adjustmentMillis = -getMedianMillis();
        long errorMillis = Math.abs(adjustmentMillis - systemAdjustmentMillis);
        return isDecisive(adjustmentMillis, maxSkewMillis)
                        || (errorMillis <= maxSkewMillis && confirmsAdjustment(adjustmentMillis, maxSkewMillis))
                ? OptionalLong.of(errorMillis <= maxSkewMillis / 2 ? systemAdjustmentMillis : adjustmentMillis)
                : OptionalLong.empty();
    }

    /** Returns the median jump by which peers came to the wall time plus {@code adjustmentMillis}, if half of the replies have one. */
    public ClockJump findSharedJump(long adjustmentMillis, long maxSkewMillis) {
        List<ClockJump> sharedJumps = IntStream.range(0, jumps.size())
                .filter(index ->
                        Math.abs(offsetsMillis.get(index) + adjustmentMillis) <= maxSkewMillis + roundTripMillis)
                .mapToObj(jumps::get)
                .filter(jump -> !jump.equals(ClockJump.NONE))
                .toList();
        if (sharedJumps.isEmpty() || 2 * sharedJumps.size() < jumps.size()) {
            return ClockJump.NONE;
        }
        return new ClockJump(
                getMedian(sharedJumps.stream().map(ClockJump::timeMillis).toList()),
                getMedian(sharedJumps.stream().map(ClockJump::offsetMillis).toList()));
    }

    /** Returns whether every peer has replied or timed out. */
    public boolean isComplete() {
        return offsetsMillis.size() + silentCount == peerCount;
    }

    public long getMedianMillis() {
        return getMedian(offsetsMillis);
    }

    /** A bare majority of a sample may be a minority of all floodfills, so it counts only against silence. */
    private boolean isDecisive(long adjustmentMillis, long toleranceMillis) {
        long agreeingCount = countAgreeing(offsetsMillis, adjustmentMillis, toleranceMillis);
        List<Long> ownOffsetsMillis = ownOffsetMillis.stream().boxed().toList();
        long ownCount = countAgreeing(ownOffsetsMillis, adjustmentMillis, toleranceMillis);
        return 2 * (agreeingCount + ownCount) > peerCount + ownOffsetsMillis.size()
                && 3 * (agreeingCount + ownCount) >= 2 * (peerCount - silentCount + ownCount);
    }

    /** Each clock may be off by half of the skew, and by up to all of it where the peers are too scattered for an exact median. */
    private long getToleranceMillis(long maxSkewMillis) {
        long medianMillis = getMedianMillis();
        long deviationMillis = getMedian(offsetsMillis.stream()
                .map(offset -> Math.abs(offset - medianMillis))
                .toList());
        return Math.min(maxSkewMillis, maxSkewMillis / 2 + 2 * deviationMillis) + roundTripMillis;
    }

    private static long countAgreeing(List<Long> offsetsMillis, long adjustmentMillis, long toleranceMillis) {
        return offsetsMillis.stream()
                .filter(offset -> Math.abs(offset + adjustmentMillis) <= toleranceMillis)
                .count();
    }

    private static long getMedian(List<Long> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }
}
