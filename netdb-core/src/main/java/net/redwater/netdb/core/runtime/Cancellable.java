package net.redwater.netdb.core.runtime;

/** Pending work whose callback does not run once it is cancelled. */
@FunctionalInterface
public interface Cancellable {
    Cancellable NONE = () -> {};

    /** Has no effect if the work has already finished or been cancelled. */
    void cancel();
}
