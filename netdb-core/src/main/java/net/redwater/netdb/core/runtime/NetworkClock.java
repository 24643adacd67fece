package net.redwater.netdb.core.runtime;

import java.util.Comparator;
import net.redwater.netdb.core.collection.IntrusiveList;

/**
 * The clock and scheduler of the whole core: the host's, with the corrections that peers have confirmed.
 *
 * <p>A step of the system clock and a system suspend, which stops the host's monotonic clock, look the same locally: the
 * difference between the two clocks changes. The wall time then continues from its last value, unverified, until {@link
 * #adjustTime} is told which it was. Time spent suspended is added to the monotonic clock and to all timers, so that the rest
 * of the core sees an ordinary pause.
 */
public final class NetworkClock implements Clock, Scheduler {
    /** Smaller changes between two readings are slew or scheduling noise, and are followed. */
    private static final long MIN_STEP_MILLIS = 2000;

    /** Shorter timers, which are most, are not tracked: after a suspend they run late by less than this. */
    private static final long MIN_TRACKED_DELAY_MILLIS = 2000;

    private final Clock hostClock;
    private final Scheduler hostScheduler;
    private final IntrusiveList<Timer> timers = new IntrusiveList<>();
    private Runnable stepListener = () -> {};

    /** The system time minus the host's monotonic time, at the latest reading. */
    private long systemOriginMillis;

    /** The wall time minus the system time. */
    private long correctionMillis;

    /** The sum of the steps since the latest verification. */
    private long unverifiedStepMillis;

    /** The running time at the start or at the latest step. */
    private long continuousSinceMillis;

    /** The sum of the adjustments since {@link #acceptAdjustments}. */
    private long recentAdjustmentMillis;

    /** The running time of the latest change of that sum. */
    private long adjustmentTimeMillis;

    private ClockJump sharedJump = ClockJump.NONE;
    private long disputedOffsetMillis;
    private long storedTimeMillis = Long.MIN_VALUE;
    private long suspendedMillis;
    private long publishShiftMillis;
    private int revision;
    private boolean verified;

    public NetworkClock(Clock hostClock, Scheduler hostScheduler) {
        this.hostClock = hostClock;
        this.hostScheduler = hostScheduler;
        systemOriginMillis = hostClock.getWallTimeMillis() - hostClock.getMonotonicMillis();
        continuousSinceMillis = getRunningMillis();
    }

    /** Sets the task that is scheduled when a step or a suspend is detected. */
    public void setStepListener(Runnable listener) {
        stepListener = listener;
    }

    @Override
    public long getSystemTimeMillis() {
        long systemMillis = hostClock.getWallTimeMillis();
        long originMillis = systemMillis - hostClock.getMonotonicMillis();
        if (Math.abs(originMillis - systemOriginMillis) >= MIN_STEP_MILLIS) {
            // The process may have been paused between the two readings.
            systemMillis = hostClock.getWallTimeMillis();
            originMillis = systemMillis - hostClock.getMonotonicMillis();
        }
        long stepMillis = originMillis - systemOriginMillis;
        systemOriginMillis = originMillis;
        if (Math.abs(stepMillis) >= MIN_STEP_MILLIS) {
            correctionMillis -= stepMillis;
            unverifiedStepMillis += stepMillis;
            continuousSinceMillis = getRunningMillis();
            verified = false;
            revision++;
            hostScheduler.schedule(0, stepListener);
        }
        return systemMillis;
    }

    /** Returns the wall time minus the system time. */
    public long getCorrectionMillis() {
        getSystemTimeMillis();
        return correctionMillis;
    }

    @Override
    public long getWallTimeMillis() {
        return getSystemTimeMillis() + correctionMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return hostClock.getMonotonicMillis() + suspendedMillis;
    }

    @Override
    public long getRunningMillis() {
        return hostClock.getMonotonicMillis();
    }

    @Override
    public long getPublishTimeMillis() {
        return getWallTimeMillis() + publishShiftMillis;
    }

    @Override
    public boolean isVerified() {
        getSystemTimeMillis();
        return verified;
    }

    /** Returns whether the wall time is verified and is the system time. */
    public boolean isSystemClockVerified() {
        return isVerified() && correctionMillis == 0;
    }

    @Override
    public int getRevision() {
        getSystemTimeMillis();
        return revision;
    }

    /** Returns the sum of the system clock's steps since the latest verification. */
    public long getUnverifiedStepMillis() {
        getSystemTimeMillis();
        return unverifiedStepMillis;
    }

    /** Returns the running time since the start or the latest step of the system clock. */
    public long getContinuousMillis() {
        getSystemTimeMillis();
        return getRunningMillis() - continuousSinceMillis;
    }

    @Override
    public long getRecentAdjustmentMillis(long windowMillis) {
        return getRunningMillis() - adjustmentTimeMillis < windowMillis ? recentAdjustmentMillis : 0;
    }

    /** Notes a wall time from before this process. If the first verified time is earlier, that counts as an adjustment. */
    public void recordStoredTime(long wallMillis) {
        storedTimeMillis = Math.max(storedTimeMillis, wallMillis);
    }

    /** Returns the backward jump from the stored time to the system time, until the first verification. */
    public ClockJump getJumpFromStoredTime() {
        long systemMillis = getSystemTimeMillis() - getContinuousMillis();
        return storedTimeMillis > systemMillis
                ? new ClockJump(systemMillis, systemMillis - storedTimeMillis)
                : ClockJump.NONE;
    }

    /** Makes the current wall time the reference of {@link #getRecentAdjustmentMillis}, or once a later stored time. */
    public void acceptAdjustments() {
        long wallMillis = getWallTimeMillis();
        recentAdjustmentMillis = wallMillis - Math.max(wallMillis, storedTimeMillis);
        adjustmentTimeMillis = getRunningMillis();
        storedTimeMillis = Long.MIN_VALUE;
    }

    /** Makes the time before {@code jump}, which led to the current wall time, the reference of {@link #getRecentAdjustmentMillis}. */
    public void restoreAdjustment(ClockJump jump) {
        recentAdjustmentMillis = jump.offsetMillis();
        adjustmentTimeMillis = getRunningMillis() - Math.max(0, getWallTimeMillis() - jump.timeMillis());
    }

    /** Returns the adjustments that {@link #getRecentAdjustmentMillis} counts, with the wall time of the latest. */
    public ClockJump getAdjustmentJump() {
        return new ClockJump(getWallTimeMillis() - (getRunningMillis() - adjustmentTimeMillis), recentAdjustmentMillis);
    }

    @Override
    public ClockJump getSharedJump() {
        return sharedJump;
    }

    public void setSharedJump(ClockJump jump) {
        sharedJump = jump;
    }

    @Override
    public long getDisputedOffsetMillis() {
        return disputedOffsetMillis;
    }

    public void setDisputedOffsetMillis(long offsetMillis) {
        disputedOffsetMillis = offsetMillis;
    }

    /** Sets the publish time minus the wall time. */
    public void setPublishShiftMillis(long shiftMillis) {
        publishShiftMillis = shiftMillis;
    }

    /**
     * Adds {@code wallMillis} to the wall time, and verifies it. Time counts as spent suspended only as far as the system clock
     * has stepped too. A step that the peers share looks the same, so {@link #getRunningMillis} counts neither.
     *
     * @param peerGainMillis how much the peers' clocks have gained on the wall time since the previous verification
     */
    public void adjustTime(long wallMillis, long peerGainMillis) {
        long elapsedMillis = Math.min(unverifiedStepMillis, Math.min(wallMillis, peerGainMillis));
        unverifiedStepMillis = 0;
        verified = true;
        if (wallMillis != 0) {
            correctionMillis += wallMillis;
            recentAdjustmentMillis += wallMillis;
            adjustmentTimeMillis = getRunningMillis();
            revision++;
        }
        if (elapsedMillis > 0) {
            suspendedMillis += elapsedMillis;
            timers.toList().stream()
                    .sorted(Comparator.comparingLong(timer -> timer.deadlineMillis))
                    .forEach(Timer::reschedule);
        }
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
        return delayMillis < MIN_TRACKED_DELAY_MILLIS
                ? hostScheduler.schedule(delayMillis, task)
                : new Timer(delayMillis, task);
    }

    @Override
    public long getLagMillis() {
        return hostScheduler.getLagMillis();
    }

    @Override
    public long estimateCallDelayMillis() {
        return hostScheduler.estimateCallDelayMillis();
    }

    private final class Timer extends IntrusiveList.Node<Timer> implements Cancellable, Runnable {
        private final long deadlineMillis;
        private final Runnable task;
        private Cancellable hostTimer;

        Timer(long delayMillis, Runnable task) {
            this.task = task;
            deadlineMillis = getMonotonicMillis() + Math.min(delayMillis, Long.MAX_VALUE / 2);
            hostTimer = hostScheduler.schedule(delayMillis, this);
            timers.addLast(this);
        }

        void reschedule() {
            hostTimer.cancel();
            hostTimer = hostScheduler.schedule(Math.max(0, deadlineMillis - getMonotonicMillis()), this);
        }

        @Override
        public void run() {
            timers.remove(this);
            task.run();
        }

        @Override
        public void cancel() {
            timers.remove(this);
            hostTimer.cancel();
        }
    }
}
