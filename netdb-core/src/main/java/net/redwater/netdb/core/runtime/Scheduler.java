package net.redwater.netdb.core.runtime;

/** Runs tasks on the router's thread, by monotonic time. */
@FunctionalInterface
public interface Scheduler {
    /** Runs {@code task} once after {@code delayMillis}, and never before this call returns. */
    Cancellable schedule(long delayMillis, Runnable task);
}
