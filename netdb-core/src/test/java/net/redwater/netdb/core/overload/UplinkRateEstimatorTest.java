package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Models a router that sends as fast as the estimate allows, through a link with a tail-drop queue of 1 s. */
class UplinkRateEstimatorTest {
    private static final double LIMIT_BYTES_PER_MILLI = 1024;
    private static final int PEER_COUNT = 40;

    private final UplinkRateEstimator estimator = new UplinkRateEstimator(LIMIT_BYTES_PER_MILLI, 0);
    private SplittableRandom random = new SplittableRandom(1);
    private final Queue<Reply> replies = new PriorityQueue<>(Comparator.comparingLong(Reply::arrivalMillis));
    private IntUnaryOperator extraDelayMillisByPeer = peerIndex -> 0;
    private long nowMillis;
    private double queueMillis;

    private record Reply(int peerIndex, long sentMillis, long arrivalMillis) {}

    private record Result(double utilization, double maxQueueMillis) {}

    @Test
    void slowLinkStaysBusyWithAShortQueue() {
        runLoad(10, 64, 10_000);
        runLoad(200, 64, 15_000);

        Result result = runLoad(200, 64, 60_000);

        assertThat(result.utilization()).isGreaterThan(0.85);
        assertThat(result.maxQueueMillis()).as("longest queue").isLessThan(500);
    }

    @Test
    @KnownIssue(bug = "1184", failure = "longest queue")
    void slowLinkHasAShortQueueWithEverySeed() {
        for (long seed = 1; seed <= 200; seed++) {
            UplinkRateEstimatorTest run = new UplinkRateEstimatorTest();
            run.random = new SplittableRandom(seed);
            run.slowLinkStaysBusyWithAShortQueue();
        }
    }

    @Test
    void linkIsBusyAgainSoonAfterItsFirstQueueHasDrained() {
        runLoad(10, 64, 10_000);
        runLoad(100, 64, 5_000);

        assertThat(runLoad(100, 64, 5_000).utilization()).isGreaterThan(0.8);
    }

    @Test
    void estimateReturnsToTheLimitWhenTheLinkRecovers() {
        runLoad(10, 64, 10_000);
        runLoad(200, 64, 15_000);
        assertThat(estimator.getBytesPerMilli(nowMillis)).isLessThan(80);

        runLoad(200, 2000, 60_000);

        assertThat(estimator.getBytesPerMilli(nowMillis)).isEqualTo(LIMIT_BYTES_PER_MILLI);
    }

    @Test
    void distantAndStallingPeersDoNotLowerTheEstimate() {
        runLoad(200, 2000, 10_000);
        extraDelayMillisByPeer = peerIndex -> peerIndex % 2 * 800;

        assertThat(runLoad(200, 2000, 60_000).utilization()).isBetween(0.0999, 0.1001);
    }

    @Test
    void briefDelayOfAllPeersDoesNotLowerTheEstimate() {
        runLoad(200, 2000, 10_000);
        extraDelayMillisByPeer = peerIndex -> 400;
        runLoad(200, 2000, 600);
        extraDelayMillisByPeer = peerIndex -> 0;

        assertThat(runLoad(1000, 2000, 3000).utilization()).isBetween(0.499, 0.501);
    }

    @Test
    void longerDelayOfAllPeersLeavesMostOfTheProvenRateAndEndsWithoutSamples() {
        runLoad(200, 2000, 10_000);
        extraDelayMillisByPeer = peerIndex -> 400;
        runLoad(200, 2000, 2500);

        assertThat(estimator.getBytesPerMilli(nowMillis)).isBetween(170.0, 210.0);
        assertThat(estimator.getBytesPerMilli(nowMillis + 20_000)).isEqualTo(LIMIT_BYTES_PER_MILLI);
    }

    private Result runLoad(double offeredBytesPerMilli, double linkBytesPerMilli, long durationMillis) {
        double busyMillis = 0;
        double maxQueueMillis = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            int byteCount = (int) Math.min(offeredBytesPerMilli, estimator.getBytesPerMilli(nowMillis));
            estimator.recordSentBytes(byteCount, nowMillis);
            queueMillis = Math.min(1000, queueMillis + byteCount / linkBytesPerMilli);
            busyMillis += Math.min(1, queueMillis);
            queueMillis = Math.max(0, queueMillis - 1);
            maxQueueMillis = Math.max(maxQueueMillis, queueMillis);
            if (nowMillis % 10 == 0) {
                int peerIndex = random.nextInt(PEER_COUNT);
                long roundTripMillis =
                        20 + 10L * peerIndex + (long) queueMillis + extraDelayMillisByPeer.applyAsInt(peerIndex);
                replies.add(new Reply(peerIndex, nowMillis, nowMillis + roundTripMillis));
            }
            while (!replies.isEmpty() && replies.element().arrivalMillis() <= nowMillis) {
                Reply reply = replies.remove();
                estimator.recordRoundTrip(
                        Endpoint.ofLoopback(reply.peerIndex()), nowMillis - reply.sentMillis(), 0, nowMillis);
            }
        }
        return new Result(busyMillis / (double) durationMillis, maxQueueMillis);
    }
}
