package net.redwater.netdb.core.runtime;

/**
 * One piece of work that outlives the task that began it. Each event accounts for the time since the span's previous one, and runs
 * its {@code task} exactly once, before it returns, as a continuation of that work.
 */
@FunctionalInterface
public interface Span {
    Span NONE = (wait, task) -> task.run();

    /** Reports that all of the time was spent on {@code wait}, whatever has triggered the running task. */
    void resume(Wait wait, Runnable task);

    /** Like {@link #resume}, for a task that this work may have caused. A tracer that has followed the cause can subdivide the time. */
    default void join(Wait wait, Runnable task) {
        resume(wait, task);
    }

    /** Like {@link #resume}, where another wait follows at once. */
    default void endWait(Wait wait) {
        resume(wait, () -> {});
    }
}
