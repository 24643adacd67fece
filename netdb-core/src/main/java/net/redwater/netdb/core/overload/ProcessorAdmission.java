package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LagThresholds;

/**
 * Sheds other routers' work while this router's thread has a standing queue, but not after a short stall such as a garbage
 * collection.
 *
 * <p>Work that is only queued looks lost to its origin, whose retries would keep the queue from draining. So shedding
 * begins while the delay is far below every timeout; see journal/processor-overload.md.
 */
final class ProcessorAdmission {
    /** The lag beyond a threshold from which all work of that kind is refused. */
    private static final long RAMP_MILLIS = 50;

    /** How long the lag must stay above the lowest threshold. */
    private static final long STANDING_MILLIS = 200;

    /** Two late samples that are further apart may be two stalls. */
    private static final long MAX_SAMPLE_GAP_MILLIS = 1000;

    /** Work within this burst and rate cannot be the cause of a lag, as a cold JVM or another process can. */
    private static final int LIGHT_LOAD_BURST_COUNT = 16;

    private static final double LIGHT_LOAD_PER_MILLI = 1.0 / 4000;

    private final Environment environment;
    private final LeakyBucket recentWork;
    private long firstLateMillis;
    private long lastLateMillis = Long.MIN_VALUE;

    ProcessorAdmission(Environment environment) {
        this.environment = environment;
        recentWork = new LeakyBucket(LIGHT_LOAD_PER_MILLI, environment.clock().getMonotonicMillis());
    }

    /** Returns true with a probability that falls linearly once the lag exceeds the threshold of {@code work}. */
    boolean admitWork(SheddableWork work) {
        long excessMillis = sampleStandingLagMillis() - work.getThresholdMillis();
        return recentWork.addWithinCapacity(
                        1, LIGHT_LOAD_BURST_COUNT, environment.clock().getMonotonicMillis())
                || excessMillis <= 0
                || environment.random().nextLong(RAMP_MILLIS) >= excessMillis;
    }

    private long sampleStandingLagMillis() {
        long lagMillis = environment.scheduler().getLagMillis();
        if (lagMillis <= LagThresholds.REFUSE_FAN_OUTS_MILLIS) {
            lastLateMillis = Long.MIN_VALUE;
            return 0;
        }
        long nowMillis = environment.clock().getMonotonicMillis();
        if (lastLateMillis < nowMillis - MAX_SAMPLE_GAP_MILLIS) {
            firstLateMillis = nowMillis;
        }
        lastLateMillis = nowMillis;
        return nowMillis - firstLateMillis >= STANDING_MILLIS ? lagMillis : 0;
    }
}
