package net.redwater.netdb.testbed.engine;

import org.jspecify.annotations.Nullable;

/** A task that runs once at a virtual time. The queue fields are intrusive, so an event costs one allocation. */
public abstract class Event {
    long timeMicros;

    /** Orders events of equal time; derived from the creating process alone, so it is independent of sharding. */
    long tieBreaker;

    @Nullable
    Event nextInInbox;

    /** Runs on the thread that currently owns the target process. */
    protected abstract void run();
}
