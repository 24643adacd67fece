package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Environment;

/**
 * Turns the queueing delays of one router's processor, uplink and disk into admission decisions (O2).
 *
 * <p>As the processor's standing delay grows, the router first omits optional work, then slows its own identities through
 * {@link #getPressure}, and then refuses a growing fraction of each {@link Stage}, least urgent {@link Priority} first. All
 * of that happens far below the protocol's timeouts, because work that is only queued looks lost to its origin. Other
 * routers' use of the uplink is admitted by {@link Share}s. See journal/admission.md.
 */
final class AdmissionController implements Admission {
    /** Where a unit of work is refused. Later stages are refused at longer delays. */
    enum Stage {
        /** A last relay's fan-out or a build. Its origin can take it to another relay. */
        RELAY(0),
        /** A query or a forwarded cell. Refusing it wastes more of other routers' work. */
        TRANSIT(50),
        /** This router's own work, which other routers' load must not displace. */
        ORIGIN(100);

        private final int extraDelayMillis;

        Stage(int extraDelayMillis) {
            this.extraDelayMillis = extraDelayMillis;
        }
    }

    private static final long SAMPLE_INTERVAL_MILLIS = 25;

    /** Pressure only postpones work, so it reacts after 100 ms. A refusal needs a queue that has stood for 300 ms. */
    private static final int PRESSURE_SAMPLE_COUNT = 4;

    private static final int REFUSAL_SAMPLE_COUNT = 12;

    /** Optional work ends before any other is refused, after a queue of 200 ms. */
    private static final int SLACK_SAMPLE_COUNT = 8;

    /** Without a standing queue, sampling ends this long after the last decision, so that an idle router sets no timer. */
    private static final long IDLE_TIMEOUT_MILLIS = 2000;

    /** A late sample stands for the time since the previous one, up to this, so that a single pause is no overload. */
    private static final long MAX_SAMPLE_WEIGHT_MILLIS = 500;

    /** A longer timer lag starts the sampling. Timers have a resolution of 1 ms. */
    private static final double MIN_LAG_MILLIS = 2;

    /** Only a standing queue ends the slack. A host that merely stalls has the capacity for repairs; see journal/stalling-hosts.md. */
    private static final double SLACK_PROCESSOR_MILLIS = 5;

    /** The slack does not return above this mean lag, at which the optional work would restore the queue. */
    private static final double SLACK_RETURN_LAG_MILLIS = 6;

    /** The mean lag measures how often timers are late, so a long stall counts no more than this. */
    private static final double MAX_LAG_SAMPLE_MILLIS = 15;

    private static final double MEAN_LAG_GAIN = 1.0 / 32;
    private static final double SLACK_UPLINK_MILLIS = 80;
    private static final double SLACK_DISK_MILLIS = 500;

    /** Omitting optional work shortens the queue, so the decision must outlast the queue, or it would oscillate. */
    private static final long SLACK_HOLD_MILLIS = 5000;

    /** A queue of 100 ms may be a stall or the start of a surge, so it suspends optional work only until it has been empty for this time. */
    private static final long SLACK_SUSPENSION_MILLIS = 3 * SAMPLE_INTERVAL_MILLIS;

    private static final double MIN_PRESSURE_PROCESSOR_MILLIS = 3;
    private static final double MAX_PRESSURE_PROCESSOR_MILLIS = 40;

    /** The shares keep other routers' traffic below this backlog, so a longer one is caused by this router's own. */
    private static final double MIN_PRESSURE_UPLINK_MILLIS = 400;

    private static final double MAX_PRESSURE_UPLINK_MILLIS = 800;

    private static final long OVERLOAD_WINDOW_MILLIS = 5000;
    private static final double MIN_OVERLOAD_FRACTION = 0.3;
    private static final long MAX_OVERLOAD_GAP_MILLIS = 2000;

    /** A thread that shares its core with many others stalls and then empties its queue, so that no queue stands. */
    private static final long MIN_OVERLOAD_CALL_DELAY_MILLIS = 300;

    /** Under pressure a missing response is more likely queued than lost. A few retries still repair real losses. */
    private static final double MAX_POSTPONED_RETRY_FRACTION = 0.9;

    /** The delay beyond a threshold at which all work of that kind is refused. */
    private static final double RAMP_MILLIS = 100;

    /** Work within this burst and rate cannot be the cause of a delay, as a cold JVM, another process or other routers can. */
    private static final int LIGHT_LOAD_BURST_COUNT = 16;

    private static final double LIGHT_LOAD_PER_MILLI = 1.0 / 1000;

    private final Environment environment;
    private final Uplink uplink;
    private final Disk disk;
    private final StandingDelay pressureDelay = new StandingDelay(PRESSURE_SAMPLE_COUNT);
    private final StandingDelay slackDelay = new StandingDelay(SLACK_SAMPLE_COUNT);
    private final StandingDelay processorDelay = new StandingDelay(REFUSAL_SAMPLE_COUNT);
    private final StandingDelay uplinkDelay = new StandingDelay(REFUSAL_SAMPLE_COUNT);
    private final LeakyBucket recentOwnWork;
    private final LeakyBucket recentPeerWork;
    private final DecayingSum queuedMillis;
    private long queuedAtMillis = Long.MIN_VALUE;
    private double meanLagMillis;
    private long slackFromMillis = Long.MIN_VALUE;
    private long suspensionEndMillis = Long.MIN_VALUE;
    private long decidedAtMillis;
    private boolean sampling;
    private long sampleAtMillis;

    AdmissionController(Environment environment, Uplink uplink, Disk disk) {
        this.environment = environment;
        this.uplink = uplink;
        this.disk = disk;
        queuedMillis = new DecayingSum(OVERLOAD_WINDOW_MILLIS, getNowMillis());
        recentOwnWork = new LeakyBucket(LIGHT_LOAD_PER_MILLI, getNowMillis());
        recentPeerWork = new LeakyBucket(LIGHT_LOAD_PER_MILLI, getNowMillis());
    }

    @Override
    public boolean mayStart(Priority priority) {
        if (priority == Priority.OPTIONAL) {
            updateDelays();
            return decidedAtMillis >= Math.max(slackFromMillis, suspensionEndMillis);
        }
        if (priority == Priority.RETRY) {
            double pressure = getPressure();
            return pressure == 0 || environment.random().nextDouble() >= MAX_POSTPONED_RETRY_FRACTION * pressure;
        }
        updateDelays();
        boolean light = isLightLoad(Stage.ORIGIN);
        boolean uplinkFull = uplink.isSaturated(decidedAtMillis)
                && (!light || uplinkDelay.getMillis() >= MAX_PRESSURE_UPLINK_MILLIS);
        return (light || hasProcessorTime(Stage.ORIGIN, priority)) && (priority == Priority.UPKEEP || !uplinkFull);
    }

    @Override
    public double getPressure() {
        updateDelays();
        return Math.max(
                interpolate(pressureDelay.getMillis(), MIN_PRESSURE_PROCESSOR_MILLIS, MAX_PRESSURE_PROCESSOR_MILLIS),
                interpolate(uplinkDelay.getMillis(), MIN_PRESSURE_UPLINK_MILLIS, MAX_PRESSURE_UPLINK_MILLIS));
    }

    @Override
    public boolean isOverloaded() {
        updateDelays();
        return (decidedAtMillis - MAX_OVERLOAD_GAP_MILLIS < queuedAtMillis
                        && queuedMillis.getSum(decidedAtMillis) > OVERLOAD_WINDOW_MILLIS * MIN_OVERLOAD_FRACTION)
                || environment.scheduler().estimateCallDelayMillis() > MIN_OVERLOAD_CALL_DELAY_MILLIS;
    }

    double getProcessorDelayMillis() {
        updateDelays();
        return pressureDelay.getMillis();
    }

    /** Returns whether the processor has time for one unit of work. */
    boolean admitWork(Stage stage, Priority priority) {
        updateDelays();
        return isLightLoad(stage) || hasProcessorTime(stage, priority);
    }

    /** Counts one unit of work, unless it exceeds the light load. */
    private boolean isLightLoad(Stage stage) {
        LeakyBucket recentWork = stage == Stage.ORIGIN ? recentOwnWork : recentPeerWork;
        return recentWork.addWithinCapacity(1, LIGHT_LOAD_BURST_COUNT, decidedAtMillis);
    }

    private boolean hasProcessorTime(Stage stage, Priority priority) {
        double excessMillis = processorDelay.getMillis() - getThresholdMillis(priority) - stage.extraDelayMillis;
        return excessMillis <= 0 || environment.random().nextDouble(RAMP_MILLIS) >= excessMillis;
    }

    /** Returns whether the processor's queue is so long that the router refuses first attempts. */
    boolean isProcessorSaturated() {
        return processorDelay.getMillis() > getThresholdMillis(Priority.FIRST_ATTEMPT);
    }

    /** Retries overlap first attempts, so that an operation that one relay refuses can still succeed through the next. */
    private static int getThresholdMillis(Priority priority) {
        return switch (priority) {
            case OPTIONAL -> 10;
            case RETRY -> 40;
            case FIRST_ATTEMPT -> 50;
            case UPKEEP -> 150;
        };
    }

    /** An overloaded thread runs the timer late, so decisions take the samples that are due. */
    private void updateDelays() {
        decidedAtMillis = getNowMillis();
        if (sampling) {
            sampleDelaysIfDue(decidedAtMillis);
        } else if (isDelayed(decidedAtMillis)) {
            sampling = true;
            sampleAtMillis = decidedAtMillis + SAMPLE_INTERVAL_MILLIS;
            environment.scheduler().schedule(SAMPLE_INTERVAL_MILLIS, this::handleTimer);
        }
    }

    private boolean isDelayed(long nowMillis) {
        return (double) environment.scheduler().getLagMillis() > MIN_LAG_MILLIS
                || uplink.getQueueDelayMillis(nowMillis) > SLACK_UPLINK_MILLIS
                || disk.getQueueDelayMillis(nowMillis) > SLACK_DISK_MILLIS;
    }

    /** The timer also keeps the scheduler's lag current on a router that has few others. */
    private void handleTimer() {
        long nowMillis = getNowMillis();
        sampleDelaysIfDue(nowMillis);
        sampling = (isDelayed(nowMillis) || meanLagMillis > MIN_LAG_MILLIS / 2)
                && (nowMillis - decidedAtMillis < IDLE_TIMEOUT_MILLIS
                        || pressureDelay.getMillis() > MIN_PRESSURE_PROCESSOR_MILLIS);
        if (sampling) {
            environment.scheduler().schedule(sampleAtMillis - nowMillis, this::handleTimer);
        } else {
            pressureDelay.reset();
            slackDelay.reset();
            processorDelay.reset();
            uplinkDelay.reset();
            meanLagMillis = 0;
        }
    }

    private void sampleDelaysIfDue(long nowMillis) {
        if (nowMillis < sampleAtMillis) {
            return;
        }
        long weightMillis = Math.min(MAX_SAMPLE_WEIGHT_MILLIS, nowMillis - sampleAtMillis + SAMPLE_INTERVAL_MILLIS);
        sampleAtMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
        double lagMillis = (double) environment.scheduler().getLagMillis();
        pressureDelay.addSample(lagMillis);
        slackDelay.addSample(lagMillis);
        processorDelay.addSample(lagMillis);
        uplinkDelay.addSample(uplink.getQueueDelayMillis(nowMillis));
        meanLagMillis += MEAN_LAG_GAIN * (Math.min(lagMillis, MAX_LAG_SAMPLE_MILLIS) - meanLagMillis);
        if (pressureDelay.getMillis() > MIN_PRESSURE_PROCESSOR_MILLIS
                || uplinkDelay.getMillis() > SLACK_UPLINK_MILLIS) {
            queuedAtMillis = nowMillis;
            queuedMillis.addAmount((double) weightMillis, nowMillis);
        }
        if (lagMillis > MIN_LAG_MILLIS
                && (pressureDelay.getMillis() > SLACK_PROCESSOR_MILLIS || nowMillis < suspensionEndMillis)) {
            suspensionEndMillis = nowMillis + SLACK_SUSPENSION_MILLIS;
        }
        if (slackDelay.getMillis() > SLACK_PROCESSOR_MILLIS
                || (nowMillis < slackFromMillis && meanLagMillis > SLACK_RETURN_LAG_MILLIS)
                || uplinkDelay.getMillis() > SLACK_UPLINK_MILLIS
                || disk.getQueueDelayMillis(nowMillis) > SLACK_DISK_MILLIS) {
            slackFromMillis = nowMillis + SLACK_HOLD_MILLIS;
        }
    }

    /** Returns 0 up to {@code minValue}, 1 from {@code maxValue}, and is linear in between. */
    private static double interpolate(double value, double minValue, double maxValue) {
        return Math.max(0, Math.min(1, (value - minValue) / (maxValue - minValue)));
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
