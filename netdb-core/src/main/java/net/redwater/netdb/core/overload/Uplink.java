package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Enforces the bandwidth limit, or the lower rate of the real link, on everything that a router sends, and measures the backlog
 * that a link of that rate would have. It delays nothing. Admission keeps the backlog short, so dropping a datagram is the last resort.
 */
final class Uplink implements Transport {
    private static final int MAX_BACKLOG_MILLIS = 1000;
    private static final int SATURATED_BACKLOG_MILLIS = 800;

    /** Blobs leave in bursts, so the real backlog may exceed the committed one by this much before it counts. */
    private static final int BURST_ALLOWANCE_MILLIS = 200;

    private static final double PEAK_DRAIN_PER_MILLI = 0.2;

    private final Transport transport;
    private final Clock clock;
    private final UplinkRateEstimator rate;

    /** Both backlogs count milliseconds at the rate of the time of sending. */
    private final LeakyBucket sentBacklog;

    /** Counts a blob when it is offered. It is sent a round trip later, which is too late to steer admission. */
    private final LeakyBucket committedBacklog;

    /** The highest recent level of {@link #sentBacklog}, because a reply shows the queue of a round trip ago. */
    private final LeakyBucket peakBacklog;

    private final Counter droppedCounter;

    Uplink(Environment environment, long bytesPerSecond) {
        transport = environment.transport();
        clock = environment.clock();
        rate = new UplinkRateEstimator(bytesPerSecond / 1000.0, clock.getMonotonicMillis());
        sentBacklog = new LeakyBucket(1, clock.getMonotonicMillis());
        committedBacklog = new LeakyBucket(1, clock.getMonotonicMillis());
        peakBacklog = new LeakyBucket(PEAK_DRAIN_PER_MILLI, clock.getMonotonicMillis());
        droppedCounter = environment
                .metrics()
                .getCounter("bandwidth_dropped_datagrams", "Datagrams not sent because of the bandwidth limit.");
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        long nowMillis = clock.getMonotonicMillis();
        int wireBytes = destination.getWireBytes(datagram.length);
        double sendMillis = wireBytes / rate.getBytesPerMilli(nowMillis);
        if (!sentBacklog.addWithinCapacity(sendMillis, MAX_BACKLOG_MILLIS, nowMillis)) {
            droppedCounter.increment();
            return;
        }
        rate.recordSentBytes(wireBytes, nowMillis);
        peakBacklog.addAmount(
                Math.max(0, sentBacklog.getLevel(nowMillis) - peakBacklog.getLevel(nowMillis)), nowMillis);
        if (datagram[0] != DatagramType.ATTACHMENT.getCode() && datagram[0] != DatagramType.UPLOAD.getCode()) {
            committedBacklog.addAmount(sendMillis, nowMillis);
        }
        transport.send(destination, datagram);
    }

    void commitBlob(double byteCount, long nowMillis) {
        committedBacklog.addAmount(byteCount / getBytesPerMilli(), nowMillis);
    }

    void recordRoundTrip(Endpoint peer, long roundTripMillis, long localDelayMillis) {
        long nowMillis = clock.getMonotonicMillis();
        // A link of exactly the assumed rate has this backlog, so only the rest shows that it is slower.
        long backlogMillis = (long) peakBacklog.getLevel(nowMillis);
        rate.recordRoundTrip(peer, roundTripMillis, localDelayMillis + backlogMillis, nowMillis);
    }

    double getBacklogMillis(long nowMillis) {
        return Math.max(committedBacklog.getLevel(nowMillis), sentBacklog.getLevel(nowMillis) - BURST_ALLOWANCE_MILLIS);
    }

    double getQueueDelayMillis(long nowMillis) {
        return Math.max(committedBacklog.getLevel(nowMillis), sentBacklog.getLevel(nowMillis));
    }

    boolean isSaturated(long nowMillis) {
        return sentBacklog.getLevel(nowMillis) > SATURATED_BACKLOG_MILLIS;
    }

    double getBytesPerMilli() {
        return rate.getBytesPerMilli(clock.getMonotonicMillis());
    }
}
