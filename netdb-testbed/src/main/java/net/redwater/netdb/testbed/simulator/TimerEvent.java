package net.redwater.netdb.testbed.simulator;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.testbed.engine.Event;
import org.jspecify.annotations.Nullable;

/** A scheduled task. Cancelling releases the task at once; the empty event stays queued until it is due. */
final class TimerEvent extends Event implements Cancellable {
    private @Nullable Runnable task;

    TimerEvent(Runnable task) {
        this.task = task;
    }

    @Override
    protected void run() {
        Runnable dueTask = task;
        task = null;
        if (dueTask != null) {
            dueTask.run();
        }
    }

    @Override
    public void cancel() {
        task = null;
    }
}
