package net.redwater.netdb.core.runtime;

/** A timer whose deadline can be postponed or cleared without a call to the scheduler, so once per datagram. */
public final class DeadlineTimer {
    /** The deadline of a timer that is not set. */
    public static final long NEVER = Long.MAX_VALUE;

    private final Environment environment;
    private final Runnable task;
    private long deadlineMillis = NEVER;
    private long scheduledMillis = NEVER;
    private Cancellable scheduledTask = Cancellable.NONE;

    public DeadlineTimer(Environment environment, Runnable task) {
        this.environment = environment;
        this.task = task;
    }

    public boolean isSet() {
        return deadlineMillis != NEVER;
    }

    /** Replaces the deadline with the monotonic time {@code newDeadlineMillis}. */
    public void setDeadline(long newDeadlineMillis) {
        deadlineMillis = newDeadlineMillis;
        if (deadlineMillis < scheduledMillis) {
            scheduledTask.cancel();
            scheduledMillis = deadlineMillis;
            long delayMillis = Math.max(0, deadlineMillis - environment.clock().getMonotonicMillis());
            scheduledTask = environment.scheduler().schedule(delayMillis, this::handleTimeout);
        }
    }

    public void clearDeadline() {
        deadlineMillis = NEVER;
    }

    /** Clears the deadline and releases the scheduler's reference to the task. */
    public void cancel() {
        scheduledTask.cancel();
        scheduledMillis = NEVER;
        clearDeadline();
    }

    private void handleTimeout() {
        boolean due = deadlineMillis <= scheduledMillis;
        scheduledMillis = NEVER;
        scheduledTask = Cancellable.NONE;
        if (due) {
            clearDeadline();
            task.run();
        } else {
            setDeadline(deadlineMillis);
        }
    }
}
