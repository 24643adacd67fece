package net.redwater.netdb.testbed.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.trace.PathTracer;
import org.jspecify.annotations.Nullable;

/** What an operating system does for a router from one start to its crash: clocks, timers, suspension and the kill. */
public final class VirtualProcess implements Clock, Scheduler {
    /** About what a default Linux socket buffer holds while its process is stopped. */
    private static final int MAX_BUFFERED_DATAGRAM_COUNT = 128;

    private final RouterHost host;
    private final PathTracer tracer;
    private long clockOffsetMillis;
    private long monotonicOriginMillis = Plan.START_MILLIS;
    private OptionalLong systemSuspendMillis = OptionalLong.empty();
    private @Nullable List<Runnable> suspendedTasks;
    private int bufferedDatagramCount;
    private boolean killed;

    VirtualProcess(RouterHost host, PathTracer tracer, long clockOffsetMillis) {
        this.tracer = tracer;
        this.host = host;
        this.clockOffsetMillis = clockOffsetMillis;
    }

    @Override
    public long getWallTimeMillis() {
        return host.getWallTimeMillis() + clockOffsetMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return systemSuspendMillis.orElse(host.getTimeMicros() / 1000) - monotonicOriginMillis;
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
        Timer timer = new Timer(getMonotonicMillis() + Math.min(delayMillis, Interval.NEVER), task);
        timer.scheduleOnHost();
        return timer;
    }

    @Override
    public long getLagMillis() {
        return host.getLagMillis();
    }

    @Override
    public long estimateCallDelayMillis() {
        return host.estimateCallDelayMillis();
    }

    /** Returns {@code disk} with callbacks that wait while the process is paused, and never run after it is killed. */
    Storage mountDisk(Storage disk) {
        return new ForwardingStorage(disk) {

            @Override
            public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
                disk.put(table, key, value, durable -> runTask(() -> callback.handleCompletion(durable)));
            }
        };
    }

    /** Runs {@code task} now, or when the pause ends, or never if the process is killed first. */
    void runTask(Runnable task) {
        if (suspendedTasks != null) {
            suspendedTasks.add(() -> tracer.runWithoutPath(task));
        } else if (!killed) {
            tracer.runWithoutPath(task);
        }
    }

    /** Like {@link #runTask}, but drops the datagram if the socket buffer of a paused process is full. */
    void deliverDatagram(Runnable handler) {
        if (systemSuspendMillis.isEmpty() && (!isPaused() || bufferedDatagramCount++ < MAX_BUFFERED_DATAGRAM_COUNT)) {
            runTask(handler);
        }
    }

    public boolean isPaused() {
        return suspendedTasks != null;
    }

    public void setPaused(boolean paused) {
        List<Runnable> tasks = suspendedTasks;
        if (paused && tasks == null) {
            suspendedTasks = new ArrayList<>();
            bufferedDatagramCount = 0;
        } else if (!paused && tasks != null) {
            suspendedTasks = null;
            tasks.forEach(Runnable::run);
        }
    }

    /** Like a pause, but the monotonic clock stops too, and no datagram is buffered. */
    public void setSystemSuspended(boolean suspended) {
        long nowMillis = host.getTimeMicros() / 1000;
        monotonicOriginMillis += nowMillis - systemSuspendMillis.orElse(nowMillis);
        systemSuspendMillis = suspended ? OptionalLong.of(nowMillis) : OptionalLong.empty();
        setPaused(suspended);
    }

    /** Adds {@code stepMillis} to the wall clock. */
    public void stepClock(long stepMillis) {
        clockOffsetMillis += stepMillis;
    }

    void kill() {
        killed = true;
        suspendedTasks = null;
    }

    /** Remains cancellable after it has become due during a pause. */
    private final class Timer implements Cancellable, Runnable {
        private final long deadlineMillis;
        private @Nullable Runnable task;
        private Cancellable hostTimer = Cancellable.NONE;

        Timer(long deadlineMillis, Runnable task) {
            this.deadlineMillis = deadlineMillis;
            this.task = task;
        }

        void scheduleOnHost() {
            hostTimer = host.scheduleAt(getDueMicros(), this);
        }

        private long getDueMicros() {
            return (deadlineMillis + monotonicOriginMillis) * 1000;
        }

        @Override
        public void run() {
            if (suspendedTasks != null) {
                suspendedTasks.add(this);
            } else if (task != null && !killed && getMonotonicMillis() < deadlineMillis) {
                scheduleOnHost(); // The monotonic clock has been stopped by a system suspend.
            } else if (task != null && !killed) {
                tracer.runTimer(getDueMicros(), task);
            }
        }

        @Override
        public void cancel() {
            task = null;
            hostTimer.cancel();
        }
    }
}
