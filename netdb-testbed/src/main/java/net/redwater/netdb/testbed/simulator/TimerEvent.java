package net.redwater.netdb.testbed.simulator;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.testbed.engine.Event;
import org.jspecify.annotations.Nullable;

/** A scheduled task. Cancelling releases the task at once; the empty event stays queued until it is due. */
final class TimerEvent extends Event implements Cancellable {
    private final SimulatedProcessor processor;
    private @Nullable Runnable task;

    TimerEvent(SimulatedProcessor processor, Runnable task) {
        this.processor = processor;
        this.task = task;
    }

    @Override
    protected void run() {
        if (task != null) {
            processor.runTimer(this::runTask);
        }
    }

    @Override
    public void cancel() {
        task = null;
    }

    private void runTask() {
        Runnable dueTask = task;
        task = null;
        if (dueTask != null) {
            dueTask.run();
        }
    }
}
