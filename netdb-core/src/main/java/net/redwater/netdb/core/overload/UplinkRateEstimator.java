package net.redwater.netdb.core.overload;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Estimates the rate of a real uplink that is slower than the configured limit.
 *
 * <p>Its queue is usually in a modem, where it shows only as a longer round trip to every peer. So the estimate falls while all
 * round trips of a window exceed their peers' shortest, and rises otherwise. Slow or hostile peers cannot lower it while one
 * other peer answers promptly.
 */
final class UplinkRateEstimator {
    private static final long WINDOW_MILLIS = 300;

    /** With fewer peers, a window that happens to hold only overloaded ones would look like a queue. */
    private static final int MIN_WINDOW_PEER_COUNT = 4;

    private static final int MAX_PEER_COUNT = 128;
    static final long MAX_QUEUE_MILLIS = 120;

    /** A younger baseline may have been measured behind the same queue, which it would hide. */
    private static final long MIN_BASELINE_AGE_MILLIS = 3000;

    /** An older one is measured again, in case the route has changed. */
    private static final long MAX_BASELINE_AGE_MILLIS = 120_000;

    /** A decrease is sized to drain the queue in this time. */
    private static final long DRAIN_MILLIS = 1500;

    /** The estimate once the queue has drained, relative to the rate of the link. */
    private static final double DRAINED_LINK_FRACTION = 0.85;

    /** The estimate doubles this long after a decrease, and ever faster. It needs no samples for that, which may be rare. */
    private static final double DOUBLING_MILLIS = 12_000;

    private static final long MAX_RECOVERY_MILLIS = 30_000;

    /** Peers that have just started are slow together too, but not for long. Windows count only without a gap. */
    private static final int MIN_WINDOW_COUNT = 3;

    private static final long MAX_WINDOW_GAP_MILLIS = 2000;

    /** Each decrease keeps this fraction of the rate that the link has carried without a queue, in case it has degraded. */
    private static final double PROVEN_RATE_DECAY = 0.9;

    /** A router that sends less is not the cause of a queue, and needs this rate for its own upkeep and lookups. */
    private static final double MIN_BYTES_PER_MILLI = 12;

    private final double limitBytesPerMilli;
    private final DecayingSum sentBytes;

    /** Oldest first. */
    private final Map<Endpoint, Baseline> baselines = new LinkedHashMap<>();

    private final Set<Endpoint> windowPeers = new HashSet<>();
    private double decreasedBytesPerMilli;
    private double drainedBytesPerMilli;
    private double provenBytesPerMilli;
    private double candidateBytesPerMilli;
    private int similarWindowCount;
    private long previousWindowEndMillis;
    private long windowStartMillis;
    private long windowQueueMillis = Long.MAX_VALUE;
    private long previousQueueMillis;
    private long decreasedAtMillis = Long.MIN_VALUE;
    private long sweptAtMillis;

    private static final class Baseline {
        final long createdAtMillis;
        long roundTripMillis = Long.MAX_VALUE;

        Baseline(long createdAtMillis) {
            this.createdAtMillis = createdAtMillis;
        }
    }

    UplinkRateEstimator(double limitBytesPerMilli, long nowMillis) {
        this.limitBytesPerMilli = limitBytesPerMilli;
        sentBytes = new DecayingSum(2 * WINDOW_MILLIS, nowMillis);
        windowStartMillis = nowMillis;
        sweptAtMillis = nowMillis;
    }

    /** Returns the lower of the estimate and the configured limit. */
    double getBytesPerMilli(long nowMillis) {
        if (decreasedAtMillis < nowMillis - MAX_RECOVERY_MILLIS) {
            return limitBytesPerMilli;
        }
        double elapsed = (double) (nowMillis - decreasedAtMillis) / DOUBLING_MILLIS;
        double baseBytesPerMilli =
                nowMillis - decreasedAtMillis > DRAIN_MILLIS ? drainedBytesPerMilli : decreasedBytesPerMilli;
        return Math.min(limitBytesPerMilli, baseBytesPerMilli * (1 + elapsed * elapsed * elapsed * elapsed));
    }

    void recordSentBytes(int byteCount, long nowMillis) {
        sentBytes.addAmount(byteCount, nowMillis);
    }

    /** {@code localDelayMillis} is the part of the round trip that this router's known queues explain. */
    void recordRoundTrip(Endpoint peer, long roundTripMillis, long localDelayMillis, long nowMillis) {
        if (nowMillis - sweptAtMillis >= MIN_BASELINE_AGE_MILLIS) {
            sweptAtMillis = nowMillis;
            Iterator<Baseline> oldest = baselines.values().iterator();
            while (oldest.hasNext() && nowMillis - oldest.next().createdAtMillis > MAX_BASELINE_AGE_MILLIS) {
                oldest.remove();
            }
        }
        Baseline baseline = baselines.size() < MAX_PEER_COUNT
                ? baselines.computeIfAbsent(peer, unused -> new Baseline(nowMillis))
                : baselines.get(peer);
        if (baseline == null) {
            return;
        }
        baseline.roundTripMillis = Math.min(baseline.roundTripMillis, roundTripMillis);
        // A datagram that was sent before the last decrease does not show its effect.
        if (nowMillis - baseline.createdAtMillis >= MIN_BASELINE_AGE_MILLIS
                && nowMillis - roundTripMillis >= decreasedAtMillis) {
            addQueueSample(peer, roundTripMillis - baseline.roundTripMillis - localDelayMillis, nowMillis);
        }
    }

    private void addQueueSample(Endpoint peer, long queueMillis, long nowMillis) {
        if (windowPeers.isEmpty()) {
            windowStartMillis = nowMillis;
        }
        windowPeers.add(peer);
        windowQueueMillis = Math.min(windowQueueMillis, queueMillis);
        boolean conclusive = windowPeers.size() >= MIN_WINDOW_PEER_COUNT || windowQueueMillis <= MAX_QUEUE_MILLIS;
        if (conclusive && nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            adjustRate(windowQueueMillis, nowMillis);
            windowPeers.clear();
            windowQueueMillis = Long.MAX_VALUE;
        }
    }

    private void adjustRate(long queueMillis, long nowMillis) {
        double sentBytesPerMilli = sentBytes.getSum(nowMillis) / (2 * WINDOW_MILLIS);
        boolean queued = queueMillis > MAX_QUEUE_MILLIS;
        if (queued != (previousQueueMillis > MAX_QUEUE_MILLIS)
                || nowMillis - previousWindowEndMillis > MAX_WINDOW_GAP_MILLIS) {
            similarWindowCount = 0;
        }
        similarWindowCount++;
        // A delay of the peers is constant, so a delay that grows is evident one window sooner.
        boolean isGrowing = queueMillis > previousQueueMillis;
        // The queue has kept growing between the previous window's datagrams and the decrease that they caused.
        boolean followsDecrease = previousWindowEndMillis == decreasedAtMillis;
        if (!queued) {
            // A queue shows a round trip after the rate that has caused it, so a rate is proven by the windows after
            // it.
            if (similarWindowCount % MIN_WINDOW_COUNT == 1) {
                provenBytesPerMilli = similarWindowCount == 1
                        ? provenBytesPerMilli
                        : Math.max(provenBytesPerMilli, Math.min(candidateBytesPerMilli, sentBytesPerMilli));
                candidateBytesPerMilli = sentBytesPerMilli;
            }
        } else if (!followsDecrease
                && queueMillis >= previousQueueMillis - MAX_QUEUE_MILLIS / 3
                && sentBytesPerMilli > MIN_BYTES_PER_MILLI
                && (similarWindowCount >= (isGrowing ? MIN_WINDOW_COUNT - 1 : MIN_WINDOW_COUNT)
                        || getBytesPerMilli(nowMillis) < limitBytesPerMilli)) {
            double currentBytesPerMilli = getBytesPerMilli(nowMillis);
            // A queue grows at the fraction by which the rate exceeds that of the link.
            double growthFraction = (double) (queueMillis - Math.max(0, previousQueueMillis))
                    / (double) (nowMillis - previousWindowEndMillis);
            double linkBytesPerMilli = Math.min(currentBytesPerMilli, sentBytesPerMilli) / (1 + growthFraction);
            double drainingBytesPerMilli = linkBytesPerMilli / (1 + (double) queueMillis / DRAIN_MILLIS);
            decreasedBytesPerMilli = Math.min(
                    currentBytesPerMilli,
                    Math.max(drainingBytesPerMilli, Math.max(MIN_BYTES_PER_MILLI, provenBytesPerMilli)));
            drainedBytesPerMilli = Math.max(decreasedBytesPerMilli, DRAINED_LINK_FRACTION * linkBytesPerMilli);
            provenBytesPerMilli *= PROVEN_RATE_DECAY;
            decreasedAtMillis = nowMillis;
        }
        previousQueueMillis = queueMillis;
        previousWindowEndMillis = nowMillis;
    }
}
