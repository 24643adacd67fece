package net.redwater.netdb.router;

import java.time.Duration;
import java.util.Optional;

/** A lookup, publish or sample without a trustworthy result. A failed publish may still have reached some replicas. */
public sealed interface Failure extends LookupResult, PublishResult, UnregisterResult, SampleResult {
    /** Describes the cause for an operator. It names no key or address, so it can be logged. */
    String message();

    /** This router, its relays or the replicas are overloaded; try again after {@code retryAfter}. */
    record Busy(Duration retryAfter, String message) implements Failure {}

    /**
     * Too few replicas were reached in time, the call's {@link CallTimeout} has passed, or the router was closed.
     *
     * @param lastKnown the newest authentic, unexpired version that a lookup has seen; a newer one may have been saved
     */
    record Unavailable(String message, Optional<LookupResult.Found> lastKnown) implements Failure {
        public Unavailable(String message) {
            this(message, Optional.empty());
        }
    }

    /** The record or the request was refused, and repeating it unchanged will not help. */
    record Rejected(String message) implements Failure {}
}
