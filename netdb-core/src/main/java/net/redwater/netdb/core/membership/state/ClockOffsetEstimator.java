package net.redwater.netdb.core.membership.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.Queue;

/** The median of the latest differences between the local wall time and the peers' system clocks. */
public final class ClockOffsetEstimator {
    /** Three polls' worth, so that a plain router's status shows a clock step within a minute. */
    private static final int POLL_SAMPLE_COUNT = 15;

    /** A minute of heartbeats, which puts the median of clocks that are off by up to 20 s within about 3 s. */
    private static final int HEARTBEAT_SAMPLE_COUNT = 63;

    /** The size of a full probe. */
    private static final int TOLERATED_SAMPLE_COUNT = 32;

    private long[] offsets = {};
    private long medianMillis;
    private long uncertaintyMillis;
    private long agreedOffsetMillis;

    /** Also those of unverified peers: after a restart of the network, other routers still date their queries by them. */
    private final Queue<Long> toleratedOffsets = new ArrayDeque<>();

    public void addPollSample(long offsetMillis) {
        addSample(offsetMillis, Math.max(POLL_SAMPLE_COUNT, offsets.length));
    }

    public void addHeartbeatSample(long offsetMillis) {
        addSample(offsetMillis, HEARTBEAT_SAMPLE_COUNT);
    }

    /** Adds an offset within the skew for {@link #getLagMillis}, whether or not it counts in the median. */
    public void addToleratedSample(long offsetMillis) {
        toleratedOffsets.add(offsetMillis);
        if (toleratedOffsets.size() > TOLERATED_SAMPLE_COUNT) {
            toleratedOffsets.remove();
        }
    }

    public OptionalLong getMedianMillis() {
        return offsets.length == 0 ? OptionalLong.empty() : OptionalLong.of(medianMillis);
    }

    /** Returns by how much the median may be too high: three standard errors, and close to 0 if the peers agree. */
    public long getUncertaintyMillis() {
        return uncertaintyMillis;
    }

    /** Returns the part of the offset that three quarters of the peers see. Fewer liars cannot raise it above the true one. */
    public long getAgreedOffsetMillis() {
        return agreedOffsetMillis;
    }

    /** Returns how far the slowest eighth of the peers are behind the median. Another router's median is rarely further behind. */
    public long getLagMillis() {
        return toleratedOffsets.stream()
                .sorted(Comparator.reverseOrder())
                .skip(toleratedOffsets.size() / 8)
                .mapToLong(offsetMillis ->
                        Math.max(0, offsetMillis - getMedianMillis().orElse(0)))
                .findFirst()
                .orElse(0);
    }

    public void clearSamples() {
        offsets = new long[0];
        toleratedOffsets.clear();
    }

    private void addSample(long offsetMillis, int maxSampleCount) {
        if (offsets.length < maxSampleCount) {
            offsets = Arrays.copyOf(offsets, offsets.length + 1);
        }
        System.arraycopy(offsets, 0, offsets, 1, offsets.length - 1);
        offsets[0] = offsetMillis;
        long[] sortedOffsets = offsets.clone();
        Arrays.sort(sortedOffsets);
        // Of two middle clocks the later counts, because a restarted replica drops a query that is dated behind.
        int medianIndex = (sortedOffsets.length - 1) / 2;
        // The rank of the true median in a sample of n has a standard deviation of sqrt(n) / 2.
        int lowerBoundIndex = Math.max(0, medianIndex - (int) (1.5 * Math.sqrt(sortedOffsets.length)));
        medianMillis = sortedOffsets[medianIndex];
        uncertaintyMillis = medianMillis - sortedOffsets[lowerBoundIndex];
        int quartileIndex = sortedOffsets.length / 4;
        agreedOffsetMillis = Math.max(
                sortedOffsets[quartileIndex], Math.min(0, sortedOffsets[sortedOffsets.length - 1 - quartileIndex]));
    }
}
